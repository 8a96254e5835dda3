# An independent review of the catalog's log

The new log ([catalog.md](catalog.md)) had passed 5,000 storms. Random faults had missed every known loss in 0.1.0 too, so an independent review read
all of `server/consensus`, and in the node `CatalogService`, `Seats`, `Office`, `Leader`, `Coordinator`, `Witnesses`, `Resumptions` and the catalog's
commands. It looked for late messages, failed writes, state that is trusted unchecked, endless waits and memory without bound.

## What is promised

1. A confirmed command is synced on a majority, and every later leader has it. All voters apply one sequence.
2. That holds while 1 of 3 voters, or 2 of 5, have an old, damaged or empty disk. Such a voter catches up before it votes or answers.
3. A barrier sees every command that was confirmed before it.
4. Without a majority of logs nothing is elected, appended or cut until a disk returns or the operator says so. Pinned reads go on.
5. Changes of voter are decided once and in order, and no late message undoes one. A copy of a cluster never contacts the original.
6. `verify` finds any damage to the files, and the voter mends it. At a start, only a torn last page is dropped.
7. Every wait names its cause and its cure, and no advice loses history without saying so.
8. A folder of 0.1.0 is converted whole, through any crash.

## What it found

Each schedule was run on the unchanged code, and failed there. The last row was found by reading, and its test came with the cure.

| Schedule | What happened | Cure | Test |
|---|---|---|---|
| `resume` is passed on to the best log, and the letter is delayed. The missing voters return. Later two of five are cut off, and it arrives. | **Two leaders, with no disk lost.** The letter was fenced only by the receiver's boot, and brought its own list of voters to give up. | A word holds only for its *outage*, which ends when the node has a leader | `aWordFromAnEarlierOutageIsRefused` |
| A voter is drained with no leader, and returns while the fence is still on its way. Later it is down, and another has an old disk. | **A lost commit.** The task that should have dropped the word was waiting for the fence's reply, and missed the leader. A late fence could also bring the word back. | The same. No task has to drop it now. | `aFenceFromAnEarlierOutageGivesNobodyUp` |
| C is down. A is drained to D, and started empty. B returns on an old disk, C returns, and D is down. | **A lost commit.** Only A and B had known of D, and an empty node at A's address excuses A at the gate. | A voter is replaced only while those that stay make a majority, or are all up | `aDrainedVoterThatIsEmptiedDoesNotHideItsSuccessorFromAnOldDisk` |
| An old copy of `log` is put under a running voter. It is longer, since a rewrite packs the pages. | The check passed it: it asked only for sound pages up to a length. | It compares a CRC32C of all that was written, and no longer holds a second log in memory | `aCheckFindsAnOldCopyThatIsLongerThanTheLog` |
| The end of `log` is zeroed from inside an earlier page, or the file is cut before entries that it calls committed. | It passed for a torn write. The gate covers that, but an only voter went on without those entries. | Both are damage | two in `LogFileTest` |
| A voter's gate opens on the leader's unsent entry, and the leader dies. | "Are electing a leader", for ever. `drain` would have ended it. | The advice names the silent voter | `aVoterThatWaitsForTheLogOfOneThatHasDiedSaysSo` |
| A voter returns with the only copy of lost history, and its snapshot is beyond the leader's log. | "Is catching up", where it should stop and say what it holds. | A later term at an earlier index is a conflict too | `aVoterWhoseSnapshotIsBeyondTheLeadersLogSaysThatHistoryIsLost` |
| A log is set aside, and the power fails. | The copy was empty: it had never been synced. | Sync it and its name first | `aLogThatIsSetAsideSurvivesAPowerLoss` |
| A client's `resume` arrives in a later outage. | Its token changed only when it was used. | The token includes the outage | `CatalogServiceTest` |

None is in Raft's own rules. The three losses are where an operator's word or an address stands in for a voter's answer.

Two wrong guesses. The second row was put down to the late fence alone, and the test still failed once that was refused. And the third row's cure first
ran only after the newcomer had copied the log, so every retry would have set another copy aside.

## What it left

It left five schedules. Three lost commits, or might have: an emptied address beside a restored disk, a copy that ran beside its original, and a late
`drain`. [voters.md](voters.md) closed those, and lists what is left today. Voters that wait for a full disk now name it. Whole pages that are missing
from the end of an only voter's log are still an old disk, which only the nodes' witnesses and the marks can tell.

## Suspicions that did not hold

These were refuted by reading, not by a test of their own.

| Suspicion | Why not |
|---|---|
| An entry of an old term is committed by counting | Only entries from the leader's first are counted, by the newest roster, joint or not |
| A deposed leader passes a barrier with a voter that forgot its term | The round begins after the call, and the gate has entered the highest term |
| An acknowledgement leaves for an entry that was cut before it was written | The term is compared again after the sync |
| The leader counts what a follower has forgotten | A new boot resets the count, and until then the leader's log is that follower's floor |
| A late `Enlist` wipes a voter | It needs the same boot, and a log that doesn't name the node or a survey that leaves it out |
| A late chunk spoils a snapshot | It restarts the draft at worst; the checksum and the term are compared before the install |
| A snapshot is deleted while a log names it | Files go only after the new log's name is synced, and drafts are listed before the log is asked |
| The commit hint runs ahead of the entries | It is in the same page as they are |
| A fence or `resume` is undone by a crash | A restarted voter passes the gate again. The word is one entry with its roster, and is lost whole or not at all. |
| An earlier office of a re-elected node commits | A commit is conditional on its attempt, head and epoch |
| A half-done conversion passes for a whole one | The old files go only after the mark, and the mark comes after the log is synced |
| A voter that 0.1.0 retired leads with its old roster | Its log lacks the drain, and so is below the floor |
| The log fills the heap while snapshots fail | A disk with no room for a snapshot soon has none for the log |

## The evidence against Ratis

The review read `StockRatisTest` at aec798a, and did not run it. Its tests show what the table says, and the table includes the rows that Ratis passes.
But they don't show that Ratis can't be made safe, and the journal admits that every row could be patched. Three rows are no faults of Ratis: no Raft
survives an old disk, or changes voters with no leader, and the new log needed its own gate and recovery for both. The overlapping append is made by hand,
and goes to the server past any transport. What carries the choice is the two faults under failed writes, and that only our own code runs in the simulator.
This review bears that out, since its schedules ran in seconds and the same way each time. It also shows the cost: three new ways to lose a commit.

# A second review, after the rules for voters

It read the same module with `init`, `give-up`, `Seats`, `Admissions`, `Membership` and `cluster start`. It also read [what is latest](latest.md),
[the second search](second-search.md) and [the rule for values](values.md) in the catalog.

## What it found

Each schedule was run on the unchanged code, and failed there.

| Schedule | What happened | Cure | Test |
|---|---|---|---|
| B is behind, and L and C commit. C starts at a new address. Then L's disk is lost. | **Three confirmed commits were in no log,** after one lost disk. B's answer to a heartbeat had been enough for L to have C set its log aside. | The rest must first hold the whole log (024069b9) | `aVoterThatMovesKeepsItsLogUntilTheRestHaveAllOfIt` |
| Most voters are given up, and `resume` goes on without them. They return, and the survivor's folder is restored; or, of five, only emptied. | **Every commit since the `resume` was lost,** within the faults that the manual said were survived. The model and the storms have no `resume`, which is the one change of voters that no majority of the old ones has seen. | None is possible: the nodes see a legal cold start. It is now a stated limit, and the manual says to move such a log away. | two in `LimitsTest` |
| A dictionary of bytes holds an upper-case UUID, and no load has surveyed it. `encode --as uuid`. | **A held id was missed in silence.** The check trusted an empty list of spellings. Its test passed only since a load came first. | The reader surveys, and tells the catalog if it may (d80939e8) | `aReadersOwnKindMissesNoIdWhoseSpellingNoLoadHasFound` |
| A committed id is run again on the wrong column, so that every row is invalid. | **Exit 0, and only null codes.** The leader judges the share, and never hears a rerun. | The run judges itself, if it has all rows or the share is none | `aRerunOfOtherInputIsHeldToTheShareToo`, and one for Spark |

For the third, a refusal would have been simpler than a survey. But a version keeps its rule, so no `alter` would ever have let a pinned read through.

Two gaps remain there. A plain `encode` of an upgraded dictionary doubts no spelling until a load has surveyed it: its misses are true ones, and a survey
would make a default read scan every string. And one part of a rerun isn't held to a share above none, since it can't see the others' rows.

## Fresh seeds

The simulator ran 9,121 new seeds, from 20,001, at d80939e8. Four failed, and none by a wrong code of the product's.

| Seed | Cause | State |
|---|---|---|
| 22553 | A restore lost an `alter --as bytes`, and a late copy of it brought it back. A load that had stayed open under that rule then added a second spelling, as bytes allow. | The drill was wrong. It now keeps such a load's numbers from the others until it commits, and still catches its four planted bugs. |
| 20641, 29059 | One node lost both records of its identity, and was refused for good. | **Open.** Before, it took the id of its address and healed. Nothing is lost, and the message gives the cure. But a safe design may exist, so the simulator still expects healing: take that id only if every shard in the folder is placed on it. |
| 25735 | With one replica, a shard moved, and then every catalog was restored. | **Open in the drill.** The node kept the only copy and named the files to copy, as the manual says. The drill has no operator who copies them. |

## The model against the code

`rosters.pml` has the gate's conditions as `Absences` has them. It leaves out the three entries of a change, the fence and `resume`. The first two are in
`voters.pml` and `rejoin.pml`. Four more searches were run, and are not in `check`:

| Search | Result | States |
|---|---|---|
| Three voters grow to five on six machines, one restored, any emptied | safe | 2.1 million |
| The same with two restored and none emptied, once there are five | safe | 1.0 million |
| Five voters, with `give-up` | safe | 4.1 million |
| One voter grows to three, with a list of all nodes, any emptied | safe | 28,000 |

## Suspicions that did not hold

The first was run. The rest were refuted by reading.

| Suspicion | Why not |
|---|---|
| A kind respells something that the scan doesn't note, or a form writes an id that isn't read back | None of 107,284 random spellings did either |
| A word is given, and a folder is restored later in the same outage | That process has no word, and stays shut. Any majority without it is sound. |
| A late `init` founds a cluster on seeds that have since joined one | Its token has lapsed, and a member is not new |
| `cluster start` runs `init` on a cluster that has lost some folders | Only if no folder has an identity, and `init` does nothing while a seed leads to a log |
| A node keeps a list of all nodes from before the cluster grew | The list counts only at the gate, and a restart brings the new one |
| A late `drain` does harm | It needs a leader, and costs only a move |
| A late layout takes a client backwards | A lower one is taken only from a barrier, and only if the client's is unchanged since it asked. A late higher one is put right by the leader's next word. |
| A rebase, repair or merge goes round the second search | Each replica rebases by itself, and a majority must agree. Merged and repaired slabs are checked before they are named. |
| A copied segment counts as checked without having been | Its builder checks the sealed pages before any copy starts |
| A report by an old rule reaches a new attempt | It is compared with the rule after the attempt is found, and any change closes attempts |
| An `alter` is fitted to a head that has moved, or follows another | It names both the head and the revision |
| A survey from a lost history, or with a gap, counts | It names a digest, and where it starts |

## The tests that were replaced

Each is as strict as before, or changed only where [no safe design passes it](voters.md#why-three-voters-cant-get-over-a-lost-disk-in-a-full-restart).

| Change | Judgement |
|---|---|
| Two stories now run `give-up` after a lost disk and a full restart, and a sweep has the list of all nodes | That case. The stories first require that each voter asks for just that command. |
| `LogStorm` has an operator | Only without the list, and with three voters or two harmed of five. Half of the seeds still have none. |
| The simulator's and the fault check's operators follow `status` | The simulator's would also help a moved voter that should need none. `StandInsTest` covers that without one. |
| A copy of a voter no longer gives way by itself | It now never votes, which a stricter story shows |
| `OneCodeEach` excuses a false miss | Only in an offer, for the string whose search is being harmed |
| `ScrubDrill` counts its case by the time that passed | That is only coverage. It waits for the repair as before. |
| The fault check's dictionaries are of bytes | So spellings meet faults only in the simulator |

Of the 15 known cases, five had no planted bug. One now has: "latest" that ignores the state folder. The other four are in code that the simulator replaces,
so their bugs were planted by hand, once: no fresh dial, only a name's first address, Java's cache of names, and a refused copy's exit status. The two
`NamesTest`s and `ClusterTest` caught each.
