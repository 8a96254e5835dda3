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

## What is left

[voters.md](voters.md) has since closed the first three rows, and the voters of the fourth now name the full disk.

| Schedule | Why it is left |
|---|---|
| The third row, if C dies within about a second of the change. The same with a voter that has moved, and an empty node at its old address. **Both were run, and lose a commit.** | B and C can't tell this from a cold start with one disk wiped, which must need no operator. It takes an emptied address and a restored disk while `status` shows a problem, against "take one disk at a time", and the manual now says so. A leader could instead wait until the voters that stay hold the first entry, and give the change up if they don't. That is a new step in the protocol, and should be modelled first. |
| A copy of a voter's folder runs beside the original, and gets none of its answers, while both reach the other voters. Its gate opens, and it votes as though the original had moved. The open gate was run; the loss was seen only before a copy learnt to give way late. | It looks just like a voter that has moved. The others would have to bind each id to one run of it. The manual forbids the copy, and says what it risks. |
| A client's `drain` arrives minutes late, in a later outage of the same voter, while another has an old disk. Not run. | It has no token, as `resume` has. It would need a second round trip and a reply of its own. |
| A voter whose disk is full holds the best log, and another restarts. Not run. | The two sound voters wait for that disk, and say that they are electing. Nothing is lost, and the full one names the cause. |
| Whole pages are missing from the end of an only voter's log. | That is an old disk. Only the nodes' witnesses and the marks can tell. |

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
