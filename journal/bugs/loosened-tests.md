# Tests that were loosened after they failed

Judged by a model that wrote none of them. The simulator's runs were at 0938f8c, with each excuse taken out or counted. A seed is another run on other source, so the old failures were not replayed.

| Change | What was run | Verdict |
|---|---|---|
| `AlterDrill` keeps a bytes load's numbers from the others (f6f7bfc) | The old form on seeds 22301 to 22900, the old 22553 among them. Only 22377 failed, and was traced. | The drill was wrong. A late copy of a lost `alter --as bytes` took effect, and the load committed under that rule, which allows two spellings. But see below. |
| `AlterDrill`'s backups (25a5771) | Read only | The drill was wrong: its old image, without a log that is being replaced, is none that a power loss leaves. |
| `OldPulseDrill` waits for a pulse (25a5771) | The same 600 seeds: the wait was never needed | As strict. It is only the preparation. |
| `DeletesOnlyTheNeedless` excuses harmed disks, and files that their writer gave up (67026f6) | Those seeds, and 900 with harm in every storm | No bug seen. Harm excused 4 deletions in 3 seeds, each by a node whose disk was harmed while it ran. They were not traced further. The other excuse was never used. |
| `OneCodeEach` excuses a false miss in an offer | The 600 seeds: 85 misses in 70 drills | The old check was wrong. The drill causes that miss, and every code that a client gets is still checked. |
| `ScrubDrill` counts by time (604c8de) | The 600 seeds: 23 repairs, 4 with the file gone already | As strict. Only the count of cases changed. |
| Operators who run `give-up` | The 600 seeds: 63 times | With three or five voters, always after a harmed disk or a move, which are [known](no-fix-is-possible.md) [limits](move-and-restart-need-give-up.md). 15 were with one voter; in the one traced it had swapped folders with another node. The promises assume three. The simulator's operator would still hide a need for it after mere crashes. |
| The simulator spares a sole voter's log, and the only seed | Read only | The log has no other copy. The seed is a [known issue](init-founds-a-second-cluster.md). |
| The recorder allows `NOT_FOUND` for abandoned histories | Read only | The check was wrong: a lost version must not be read. |
| `each-relay` cuts off one node (f9c6115) | Read only | The trial was wrong: two can be a shard's majority. |
| `MemoryTest` with 256m (a5afbbc) | Read only | Put back already: it runs with 64m too. |
| `StoppingTest`'s timeout of 8 s (e8a462f) | Read only | As strict. Its assertions are the same, and it now waits until the gateway is ready. |
| `cut.csv` left out for short ids and text (9b14beb) | Counters and real ids, cut by 2, 4, 5 and 9 bytes, by hand | The cut of a whole row [leaves no trace](no-fix-is-possible.md), but leaving tables out was less strict. Each now has a cut, of half its last id if that is short. `user` and `4808` are refused; `user_99` for `user_999` loads. The matrix was not run again. |
| `one-column.txt` and `tabs-csv` got another true option (aa91413) | Read only | As strict on codes: the matrix also tries them without each option. |

**Seen on the way.** In seed 22377 of the old drill, a load was open as attempt 31 when every folder was restored. `Begin` then answered with attempt 30, but the writer went on
reporting 31, was told `Stopped`, and began again, about 300 times a second for 2 s, until it got a higher attempt. No code was wrong. It has been [fixed](open-load-spins-after-a-restore.md).

**Skips.** The test of SIGHUP was skipped under `nohup`, and those on Java 17 where that JDK was missing. The first now resets the signal, and `.ci/run` installs the JDK.
Tests that need `strace`, a mount namespace, root, or files' birth times are still skipped on a machine that denies those.

## Later changes

A second reader judged the changes after caac43a, through c663bcda.

| Change | What was run | Verdict |
|---|---|---|
| [Only large files are given up](copy-given-up-for-a-few-bytes.md) (5ef96ea1) | The new `FullNodesTest`, with 100 seeds of loads and power losses, and four new plants | No bug seen, but no check was left on that deletion, and `DeletesOnlyTheNeedless` failed on one that R8 allows. It now states the rule. `DurableOnAMajority` counts only whole replicas, so that test excuses the one node that is fetching its file again. |
| `DeletesOnlyTheNeedless` allows that deletion (0d19ad5f) | Read only | Right, but too wide: it would have let the file of 30 strings go, and it took any harmed disk for a copy. It now allows neither. |
| `UnfitNodesTest` lets a full node's shards be degraded (5ef96ea1) | Read only | As strict: the lost node must hold nothing, and no other shard may be short. |
| `Truth.request` takes only a writer's own report (6061b614) | Read only | As strict. A run that no writer reported still fails `WholeLoads`. |
| `Wiretap.kindOf` has one name for all that is passed to the leader (6061b614) | Read only | The path is new, and the other kinds are as before. Only some such request must arrive late, not one of each kind. |
| `Nemesis.echoMinutesLater` (d9566a9d) | Read only | Stricter: more seeds get the fault. |
| [A replica that keeps pace](slow-node-stays-behind.md) counts as whole (06031af5) | 24 simulated runs with one slow disk. The two other nodes were wiped or cut from power in turn, 96 times in all, as soon as `status` allowed. | Safe for one node at a time, which is the promise. No load failed or was lost. The longest took 14 s. No degraded shard no longer means that the last seconds' loads have three copies. |
| The slow node's test got paced loads (884d1567, eca3bcff) | The old form, and plants that make a replica always or never keep pace | As strict. The old form passes, and the new one catches both. |
| `CommitRecordTest` for the simulator's test (06031af5) | One bit flipped in the simulator, before and after the record is encoded | The old test was wrong, and loads go on in both cases. Narrower: no test shows that the leader commits through `RebaseRound.encode`. |
| The plant "R4 pages are read unchecked" (e1ec0e81) | The plant | Stricter: it is caught by a wrong string. |
| The plant of R6 also disables the second search (e1ec0e81) | Each edit alone, and both | Less strict: the second edit alone is caught at seed 219, so the plant could not miss. It now has 20 seeds. The first alone is caught at seed 4, after minutes. |
| `SequencesTest` judges by `Expectations` (89f97036) | The old form, which still passed, and 7 plants | It caught 6. It missed `--overwrite` alone undoing a restatement, which the old form caught. It now catches that too. |
| `OverlapsTest` tells loads with no id apart (89f97036) | The old form, which still passed | Stricter: fewer runs count as retries. |
| `OutputTest` reads one file at its end (a8388e5f) | The test | Less strict: nothing showed that the word of the failure had gone. It now checks that. |
| `StandInsTest` commits past a snapshot (f0406953), `OldCatalogTest`'s open load goes on (7feccdb9), `Expectations` (3cd70d58) | Read only | Each follows a fix. The first's old story is in `UnfinishedMovesTest`, which requires that the commits are kept. |
| `ChangedMemoryTest`, `MemoryTest`, `LogStorm`, `SimulationTest`, the crews of both fault checks | Read only | Stricter: more cases, or an excuse removed. |

Another judged those through c5854090, by reading only.

| Change | Verdict |
|---|---|
| `MovedShardsTest`'s disk adds a deleted file's room to what is free (c5854090) | As strict. It had set the free space to that size, so a file of 139 KB took 4.8 MB away. |
| `FullNodesTest` fills the rotten holder at its first `Verify` (c5854090) | As strict. A plant had gone uncaught; both are caught now. |
| `StandInsTest`, `SeenHistoryTest`, `Expectations`, `OtherReadersTest`, `RulingTest` | As strict. Each follows a fix. |
| `MarkChecks` reads each batch first (205fb4fa) | As strict, but the connector is now never a batch's first action. |
| `OutputTest`'s failures in another order (3cd70d58) | Less strict: it hid [a bug](tombstone-hides-a-failure.md), which now has a test. |

Another reader (a model) judged those after 78d2137f, through 4c0997bd. No promise is weaker: `docs/promises.md` only lost an exception. The narrower forms below were proposed, and were not part of 4c0997bd.

| Change | What was run | Verdict |
|---|---|---|
| `Floods` dates the head by readers too, and from the last part's start (583455d7) | `FloodsTest` | Stricter. `TimeRules` is as it was. |
| `Floods` counts since the last flood (c28d30ff) | The same | As strict: it is the guard's new rule. |
| `Promises`, `Lake` and `OverlappingRunsTest` | 1,500 seeds in each object store with the new excuses counted, then 3,000 with six narrowed, which passed | More faults and rules, but those six are too wide. Less strict than before: any `IOException` is a refusal, `forget` may fail in more ways, one part of a retry can make a run good, and rows outside the folder read are ignored. In the new checks, a deleted partition is excused for ever, and so is a retry that had only begun before a commit. Seed 1300 needs an excuse: revision 2 refills a forgotten folder that had revision 4, a [known limit](../output-folders.md#what-leaves-the-same-requests-and-files). |
| `SpoiltCopyTest` spoils a copy before it is read back | The old form, and its three plants, which are caught | Stricter for loads and drains. Less strict for a restore: the old form fails, since a copy that rots after it is read back now stays until the next check. It passes with a `verify` added, and should be kept so. |
| The plant "the witness forgets a dropped dictionary" has two edits | Each alone, and both | As strict. Either line keeps the record, so only both together are caught. |
| `WitnessTest` lost `aCopyBesideItsRunningOriginalNeverStopsIt` | Read only | Stricter on codes: it required one code for two strings. `WitnessMemoryTest` now requires that the original stops. |
| `ToldOnlyOnceWitnessed`, `witness.pml`, `BackupTest`, `ImportAndEraseTest`, `FlightOverloadTest`, `WitnessOptionTest`, `RevisionsTest` | Read only | Stricter: more cases, or an excuse removed. |
| `StoredClusterTest` ignores every line with "Loads wait for the witness" | Read only | Less strict: that hides the report of a damaged witness file. Only the words "or is empty or damaged, so a restore" need to go. |
| `PartsTest.noPartReplacesAnothersFile` | Read only | Stricter, in that nothing may commit. But the parts no longer start at once, and the first may exit with any status but 0. |
| `OutputTest`, `CodeColumnsTest`, `SeenHistoryTest`, `SchemaTest`, the connectors' other tests, the other plants | Read only | As strict. Each follows a change in the product. |

Since then the six excuses are narrowed (47f7e9d0), `SpoiltCopyTest` has its restore with a `verify`, `StoredClusterTest` ignores only those words, and `PartsTest` requires the status 1 or 3. `norIfTheyStartAtOnce` has the race again.

Seed 686 failed `DurableOnAMajority` at 0b7ea64d, by the check's mistake. Shard 1 moved from holders 1 and 4 to 2 and 4 after `SnapshotDrill` had taken its snapshots. After the restore a third node
deleted its old copy, once both 1 and 4 had proved theirs and 1 had read it from its disk. The check still asked for holder 2, of which the restored cluster had never heard. It now goes by the layout of the snapshots. No seed's run changes.
Another reader (a model) approved that as strict, by reading only. `DeletesOnlyTheNeedless` goes by the same layout, and so excuses holders that only the lost one had. The reader also saw older gaps: that check skips holders
that only the restored layout has, no `Place` is checked after a loss, and `AmnesiaDrill` could raise the same false alarm.

Two older narrowings are undone. `AlterDrill` had run only with no witness (001ae8f1). It now runs with one too, and requires a stop after a confirmed `alter` is lost.
Seeds with several dictionaries had skipped the drills and the check of freed space (41aeb960). They now run them all, which found [a leak](dropped-dictionarys-file-stays-open.md).

## Checks that were brought back

| Check | Now |
|---|---|
| A frozen leader in `QuietClusterTest` | It has 6 s again. |
| A death at every request of a run | `KilledRunsTest` does that to first runs, appends, late files and revisions. |
| `FailedNodesTest` | It heals first, and requires every node within one of its share, with no move left. |
| `OddReplicaDrill` | It counts rounds apart before and after `prepare` returns, and excuses none. |
| `FlippedBitDrill` | It flips bucket bits too, and skips its wait in a quarter of the runs. |
| `SlowDisksTest` on seeds 1 to 20 | Five failed, until [a partial fix](stragglers-are-misjudged.md). |

The plant "verify reads the cache" now falls to `RestartedScrubTest`. The sweep of bytes had stopped catching it, and why was not traced, so this is less strict.
`OutgrownCacheTest` checks the run before its first search, which would otherwise leave it in the cache.

## A second reading of those changes

A second reader (a model) judged the changes after 7ea4bcbc, through b80a9e4d.

| Change | What was run | Verdict |
|---|---|---|
| MISSED of `Promises` excuses a replay (e5a19614) | A plant that takes a run with a late file for a replay | As strict. Five tests catch it. FORGOTTEN and the rule for retries are stricter, and ONCE is new. |
| `Lake` dates a run by its first note, and the model settles partitions before its last `adopt` (ec889cdb) | Seed 9001209, with real retries in place of the settling: `adopt` then succeeds | The model was wrong. But no test shows that a retry does that settling. |
| `FloorsTest`, `NotesTest`, `RevisionsTest`, `WholeOutputsTest` | Read only | Each follows a stricter rule. The test of an hour's cost now has files of distinct sizes, since equal ones do cost more. |
| `BitmapFoldersTest` has `day=1` for `mon`; `RevisionsTest` refuses one day's glob (f97188ac) | Read only | Each follows a fix that was undone. The old stories are expected failures. |
| `BackupsTest` lost its proof that it can see the value, once blocks were encrypted | Read only | Less strict: nothing in CI could see an erased value in a backup. It has been mended, and decrypts them. Two scripts in `fixed/` still search only plain bytes. |
| `Lifetime` adds `--erase-again` once it is refused, and two tests of backups always do | Read only | As strict. `Lifetime` also requires that refusal, but would miss a needless one after any erasure. |
| `AlterDrill` excuses a writer's `HALTED` | Read only | As strict: only after a stop that the drill has seen, which needs a witness. |
| The plants of R4's index, R7 and R10 follow the source | Each | As strict: all five are caught. R10's third edit is now what the product does. It falls to `AllIsWell`, so it shows nothing of `DurableOnAMajority`. |
| The plant of a rule that was given up has a second edit, and scripts must pass unplanted (479658fe, bb87e9a9) | Read only | Stricter. Three new plants of the witness name scripts, so the storms need not catch them. |
| The plant "verify reads the cache" left the sweep (b80a9e4d) | Read only | **Less strict, and not approved.** The sweep may have stopped seeing damage that only the device has. |
| `FullNodesTest` starts with a holder that has one file (16dd9350) | Read only | The set-up was wrong, since its count of answers is for one file. The assertions are the same. |
| `OutgrownCacheTest`, `ChangedMemoryTest`, `CommitRecordTest`, `TreeTest`, and the script that now loses a sealed file's twin too | Read only | As strict |
| `BackupRequestsTest`, `PermissionsTest` and `CallersRightsTest` give way to one table of rights | Read only | Stricter on who is refused. They no longer check the refusals' words. |
| The scripts of a new node's drain, a part that can't write and a relay's cut link became Java tests | Read only | Each tests the cause. |
| The script of loads in many dictionaries was deleted, and that of small dictionaries ends at the first refusal | Read only | **Less strict, and not approved.** Neither shows in CI that a real node's heap holds the loads and dictionaries that it accepts. |

The first five checks of the table before are indeed back, by reading. So are `AlterDrill` with a witness, both checks of `SpoiltCopyTest`, and the drills with several dictionaries, though those load only the first. Two are not wholly back:

- **Six plants that only scripts had to catch.** The storms catch four, by seeds 20 to 53, and this reader made `PlantedBugTest` require that. "A new index is let out" and "a rescue doesn't wait" survive seeds 1 to 200.
- **`SlowDisksTest`** must pass on seed 1 alone. At 22d97547 its three tests that count strikes failed on seeds 4, 11 and 14 of the twenty. The expected failure covers the second strike.
  No test covers the others: a node that is ten times slower gets no strike, or makes a load take 58 s for a limit of 28, and a hung disk is struck after over 3 s for a limit of 1.

Two promises are narrower. A client works with the next release's nodes only "unless the changelog says otherwise", since 0.5.0's `backup` may fail after `upgrade`.
And fewer than 1,024 loads may be open [on small nodes](loads-in-many-dictionaries-swamp-a-node.md). `docs/promises.md` only lost an exception.

After that reading:

- The plant "a filter's blocks are read unchecked" survived at 8f121637. `CachedPairsTest.flippedBitsInAFilterHideNoString` now repeats its unchanged round eight times, which catches it.
- A message of several lines made seed 7's trace differ from its printed form. The trace now gives each event one line, and the test is unchanged.

## The checks that were not approved

[The verdicts](#a-second-reading-of-those-mends) follow.

| Check | Now |
|---|---|
| `SlowDisksTest` | All of it runs on seeds 1 to 20, with its limits as they were. Its expected failure was deleted, since [the bug](stragglers-are-misjudged.md) was wrongly taken for fixed. It is back as `MisjudgedStragglersTest`, which searches 500 seeds where the old one searched 59. Its set-up moved unchanged to `SlowHours`, and its plants run on seed 1 as before. |
| The plant "verify reads the cache" | It is back on the sweep, and is caught at point 61. `ByteSweep` also harms the last bytes of each large file alone. By reading, only harm to a pack's directory alone shows that plant, since other checks read pages from the device. |
| `StragglersTest` | A verdict names several nodes, so `contains` became `containsExactly`. The expected failure for two slow neighbours is an ordinary test. |
| The script of loads in many dictionaries | It is back, with the same loads. It had allowed refusals, and now all 512 must commit. So it waits for up to 380 s, where it had 270. |
| The script of small dictionaries | It goes on after `create` refuses for want of heap. Any other failure is a fault, and at least 20 must be accepted. |
| `FullNodesTest` keeps half a file's room free until the fourth node is added | The set-up was wrong, and failed on 3 seeds of 60, seed 2 among them. A holder with two files merged the smaller, on a simulated disk that gave no room back for deleted files. It was then full, and gave up its large file before the test was watching. Now 60 of 60 pass, with the same assertions, and its three plants are caught. |

## A second reading of those mends

A second reader (a model) judged them, and the changes after abc26198 through b76a17b3. The runs were at 7cacca87.

| Change | What was run | Verdict |
|---|---|---|
| `SlowDisksTest` on seeds 1 to 20, `SlowHours`, `OneTest` | The test, and its three plants, which are caught | Stricter. Limits and set-up are the same. |
| Its expected failure is deleted (e1e65fe7) | The small load on seeds 21 to 60, which the deleted test also searched | **Less strict, and not approved.** Seed 47 still gives two strikes for one hung disk, so [the bug](stragglers-are-misjudged.md) is rarer, and not gone. |
| `ByteSweep` and "verify reads the cache" | The plant, caught at point 66 | Stricter. Every old harm is kept. |
| `StragglersTest` | The test | Stricter |
| The script of loads in many dictionaries | It passed in 187 s | Stricter on outcomes. The longer wait is only the script's: the loads' own timeouts are the same. |
| The script of small dictionaries | It passed with 24 accepted | Stricter |
| `FullNodesTest`'s set-up (294aed1d) | Seeds 1 to 20 in both forms, and its three plants, which are caught | The set-up was wrong. The old form fails on 3, 11 and 13, each with a disk that has no room after deleting 2.4 MB. The new one passes. |
| `CachedPairsTest`'s eight rounds (c41c931c) | The test, and its plant, which is caught | Stricter. The first round is the old test. |
| `World.log` gives an event one line (c41c931c) | Read only | As strict. Only the trace's text changes. |
| Four plants must fall to the storms too (12d7705e) | The two of R4, caught at seeds 40 and 29. The search for the others was not finished. | Stricter. Their scripts must still catch them. |
| `Promises.hasAllListed` | Read only | Stricter: a changed number of parts no longer excuses a retry. |
| `SameBytesTest`, `VerifiedChecks`, `FloorsTest`, `LossAfterResumeTest`, `WitnessMemoryTest`, `RivalsTest` | Read only | Stricter: more cases, or an expected failure must now pass. |
| `ForgottenTablesTest` fills a forgotten day again before restating it to nothing (5aaf2800) | Read only | It follows a fix, and a new test requires that a restatement of other days leaves the day forgotten. |
| `StoredClusterTest`, `ImportAndEraseTest`, `OpenIssuesTest`, `WitnessPlants`, `SimWitness`, `Drive`, and the other tests | Read only | As strict. Code moved, follows a signature, or adds cases. |
| `WaitingLoadsTest` lets two loads be known before it fills the queue (e7663dfa) | Read only | As strict. It could see a full queue of unread calls, which refuses a read as busy. A cold burst of 130 loads still does that for a moment, and no test covers it. |
| `WitnessMemoryTest` resumes with `--erase-again` (e7663dfa) | Read only | Stricter: the plain `resume` must be refused. |
| `LongBackupTest` | Read only | Java did not start with `-Xmx` below the launcher's `-Xmn`. The reader found the first mend, with no start-up cache, as strict, but it built a second time. So the test lowers `-Xmn`, which nobody else has read. |
| `MisjudgedStragglersTest` | Read only | It left out seeds 21 to 46, and now starts at 21 as the reader asked. |

**Promises since 78d2137f.** `docs/promises.md` only lost two exceptions. The exception to pinned reads in `docs/history.md` was taken out again (ea874220). `docs/erasing.md` is narrower in three places:

- Erasures are [refused in the end](large-erasures-fill-the-heap.md), and [a lost one stops every decode](lost-erasure-stops-pinned-decodes.md). Both are known issues, with tests.
- "What remains" now lists digests of prefixes and domains, which confirm a guess with no seed. They are what [a fix](erased-name-stays-in-the-catalog.md) left of a leak in plain text, and now [a known issue](digest-of-an-erased-prefix-confirms-a-guess.md).

## With a witness in every cluster

These changed when `--witness none` went, and [lists](../erasure-lists.md) and [leases](../leases.md) came. Their author, a model, lists them here. [The verdicts](#a-second-reading-since-060) follow.

| Test | Change |
|---|---|
| Every simulated test and seed that had no witness | It has a default one that each new leader finds empty (`Settings.witnessLasts`). So only the nodes' evidence shows a loss, as before. In storms that witness now fails and hangs too. It keeps only the lists of the dictionaries that a `Lifetime` drops. |
| `ToldOnlyOnceWitnessed` | It now checks those runs too. In them "latest" is owed from when anyone was told of a commit, as with any witness, and no longer from the commit. |
| `LocalNodes`, `SoloNode` and other nodes in a test's JVM | They have a witness in memory. `LocalNodes` empties it whenever all nodes have stopped. |
| Four tests of `HistoryTest`, one of `RemadeClusterTest` | The node gets a new default witness at each start. Their assertions are the same. |
| The fault check's `resume-old-catalogs` and `forks` | They have a default witness, which each restore deletes. |
| `WitnessOptionTest` | It changes to another folder where it changed to `none`, and `none` must be refused. |
| `LossAfterResumeTest`, a new leader's first load | It was an expected failure with no witness. It has one that lasts, and must pass. |
| `UnwitnessedVersionTest.soDoesALoneSurvivor`, `WitnessTest.aVoterWithNoLeaderShowsOnlyWhatItHas` | With no leader and no witness, version 1 is no longer served. Version 2 must still be refused then, and both old assertions are made once the witness is back. |
| `LostErasuresTest`, `StoppedDecodesTest`, `RivalsTest`, `ForkedErasuresTest`, `EarlierErasuresTest` | Where a decode or a `resume` had to be refused, it must now pass and give null. Three expected failures must pass. The test of a held restore's own erasure became one that it is refused. |
| `BackupTest` and `HoldsAndStopsTest`, an erasure from a held restore | It had to be left unfinished while the dropped original kept the value. It must now be refused, and after the `resume` no disk may have the value. |
| `RememberedErasuresTest` | The decode may give null, at the node that has the erasure, as well as a refusal that names `--erase-again`. |
| `CutOffNodeTest` | Three expected failures must pass. |
| `HistoriesDrill`, `Lifetime` | Stricter: no erasure is ever given up. The drill erases any code, and not only the last. |
| The script `drop-forgets-an-erasure-that-only-nodes-knew` | It names a witness, and no longer needs `resume` to be refused first. |
| `Ledger.mayDecode`, after the second reading | A null is right from when the erasure's list is in the witness, and not only from its commit. A seed had read one between the two. |
| `EarlierErasuresTest`, after the second reading | It waits for a clean `status`, which now tells of lists that are yet to be written. `LostErasuresTest` has a leader that starts while the witness is away. `DatedErasuresTest` shows that older disks decode nothing while they lack an erasure with no list. |
| `FullNodesTest`'s set-up | In seed 3, now another run, a late copy came in two files, which the node could rewrite, so it had no file to give up. Of 40 seeds that was the only one. Such a node now gets another's single file first, and all three must still give theirs up. |
| `BackupsTest.anEarlierVersionIsErasedFromByTheNewestRule` | Before the `resume` a dry run must find the value, and `erase` is refused. It erases after that. |

## A second reading since 0.6.0

A second reader (a model) judged the changes after f77c00bd, through c6775767. It wrote none of them. Where a row names no run, it only read.

### Tests that had no witness

Each now has one, and no test or script still runs without. Their seeds' numbers and their limits are the same.

| Test | Verdict |
|---|---|
| The four of `HistoryTest`, and the one of `RemadeClusterTest` | As strict. Only the line that makes the cluster differs. |
| `CatalogServiceTest`, `PermissionsTest`, `StaleRequestTest`, and all on `SoloNode` or `LocalNodes` | As strict. The witness changed no assertion. |
| `WitnessOptionTest` | Stricter: `none` must be refused too. |
| The fault check's `resume-old-catalogs` and `forks` | As strict. Faults and checks are the same, and the witness is deleted while every node is down. |
| The simulator's storms and scenes | As strict. The emptied witness does not stand in for the nodes' evidence. The 36 scripted plants of `LatestTest`, `OldCatalogTest`, `LostRuleTest`, `LastingClientTest`, `GrownClusterTest`, `HousekeepingTest`, `HoldsAndStopsTest`, `BackupTest`, `WitnessTest` and `FullNodesTest` were run, and all are caught. So is "a resume below a code that a node has seen is taken", at seed 1, which passes without it. |
| `ToldOnlyOnceWitnessed` | Stricter in what it watches. "Latest" is owed later, but it must be, since a version that the witness lacks may not be shown. |
| `LossAfterResumeTest`, `RestoredDisksTest`, `UnseenRestoresTest`, `WitnessMemoryTest` | As strict. Only the former expected failures assert something else. |
| `RememberedErasuresTest` | A null is allowed beside the refusal, and the value still never is. `aDropDoesNotForgetIt` keeps the story that the script `drop-forgets-an-erasure-that-only-nodes-knew` lost with its lasting witness. |

### Checks that were put back

Each passes.

| Test | What was lost | Now |
|---|---|---|
| `NotesTest.aPartitionMissesAPartWhoseNoteThereWasForgotten` | Its first part went on for 100 requests where it had made one, so it no longer stalled there. | It makes two. With one, the other part gives up waiting for it, and nothing is wrong. Seven other counts from 3 to 40 passed too. |
| `OpenIssuesTest.aPartitionsReaderWaitsForARunThatCommitsBesideOneOfNewNames` | It was deleted, and nothing took its place. | The second run is now refused, and both readers wait. `NotesTest.aRunOfOtherNamesIsRefusedBesideOneThatHasListedItsInputs` requires that. |
| `MergeChecks.setsWhoseMarkVouchesForNoCodeAreNotMerged` | The command now refuses the copy for its cells' tags, so nothing showed that its mark vouches for no code. | Spark must refuse it for that. It was run on Spark 3.5. |
| `TableChecks.aDeltaTableNeverVouches` | For a file that was taken out of its table, any refusal that names `--assume-same` passed. | It must also say "vouches for no code". It was run on Spark 3.5. |

### Other changes

| Change | Verdict |
|---|---|
| `Promises.passesOver` (9b81b091) | The model was wrong. A rerun is any run of that folder, id and revision. It still passes over only a partition that has a higher revision, and for which it has no file. Seed 9001800 was not run again. |
| The rest of `Promises`, `Lake` and `OverlappingRunsTest` | Stricter. Bitmaps and retries each lost an excuse, and late notes are a new fault. `Lake` takes a record in `done/` for the start of a run's end, which is when its notes stop counting. |
| `AllIsWell` passes over "Add nodes in other racks" | As strict. No earlier run had racks, and a vote that can move is still a problem. But it takes the product's word that none can, so only `CrowdedRackTest` would see a wrong one. |
| `FullNodesTest` gives a node one file | The set-up was wrong for a node with two small files, which rightly rewrites them. Seeds and assertions are the same, and no seed is skipped. |
| `WitnessTest` and `UnwitnessedVersionTest`, with no leader and no witness | They are loosened only as far as leases demand. |
| `LostErasuresTest`, `StoppedDecodesTest`, `CutOffNodeTest`, `RivalsTest`, `ForkedErasuresTest`, `HistoriesDrill`, `Lifetime` | Stricter. An erased value may never decode where its list lasts, and no other may be hidden. |
| `BackupTest`, `BackupsTest` and `HoldsAndStopsTest` on held restores; `AlterDrill`, `RuleTest`, `WatchedClientTest`, `ErasedIdsTest`, `EraseTest`, `ValuesTest` and `SpellingChecks` on kinds | Each follows a new refusal. `alterExactly` keeps the old workloads. |
| The rest of `NotesTest`, `OwnFilesTest`, `OutputTest`, `InputTest`, `OnWorkersTest`, `PublishingTest`, `FloorsTest`, `ForgottenTablesTest` | Each follows a stricter rule for retries or `forget`. The deleted tests and the script `unlisted-parts-cannot-be-retried-in-fewer` required retries that must now be refused. |
| `EarlyDraftsTest` | As strict. A run with fewer files is now refused, so `forget` discards the drafts, and the test now checks that some are gone. |
| `OnePictureTest` | A finished run's late note must no longer stop readers. An unfinished run's note still must. |
| `FoldersTest` leaves `done/` out of its check of modes | Those files are empty, and named by a run's id alone. |
| `CountChecks` | As strict. It works out by itself which questions must be refused, and has 40 where it had 24. |
| Tests that were deleted from `S3TrapsTest`, `SameBytesTest`, `AdoptionTest`, `ActivityTest`, `StoredSchemasTest` and `OpenIssuesTest`; the field id in `OtherReadersTest` | Their subjects are in `PatternsTest`, `CopiedMarksTest`, `ForgettingTest`, `HungDiskTest`, `FoldersTest`, `NotesTest`, `BinsTest`, `OutputPatternsTest`, `SoleWriterTest`, `TracelessHoursTest` and `OwnReadersTest`. `DigitMemberTest` went with its class. No plant was deleted. |
| Expected failures that became pins of limits | As strict. Each now asserts what happens. `TwoLostCopiesTest` had such a test already. |
| The script `own-files-retry-fails-once-a-worker-is-renumbered` | It pins a limit, though it is in `fixed/`. It no longer looks whether the finished hour can be read after the refused rerun. |
| `EarlierErasuresTest` | **Less strict, and not approved.** Another cluster had to know of 0.5.0's erasure as soon as `upgrade` returned. The test now waits for a file in the witness, which no command waits for and the upgrade steps don't name. Nothing shows any more that an upgrade works while the witness is away. |

### Promises

`docs/promises.md` is narrower only as far as leases demand: pinned reads without most voters need the witness. Its other new limits were known issues before.
"The witness is down" still holds. In ten simulated runs it failed, hung or was unmounted, and then the leader or every node lost power. A pinned decode worked in each, with and without an earlier erasure.

**One promise is weaker, and is not approved.** In 0.6.0 a dictionary that was known to lack an erasure decoded nothing until its `resume`. If that erasure has no list, its value now decodes.
The changelog has an upgrade step for it, but a step is no fix. Only the refusal of other values had to go, and only where there is a list.

## Calls that did not wait together

`GetOrAssignTest.waitingCallsShareAVersionAndKnownValuesNeedNone` made 50 calls one after another, and required one version. It failed on 14 of 100 seeds, and on 9 of 100 in 0.6.0.

The test was wrong. Only calls that wait together are promised one load, and a lone call waits for nothing. The simulator may take the core from the calling thread for up to 50 ms between two calls.
In the failing seed the first ten calls were looked up and began their load without the other forty. No product can know that more calls are coming.

The calls now queue behind a lookup of no values, which paused nodes hold up until all 50 are made. The seed, the calls and every assertion are the same, and none of 200 seeds fails.

## A reading of the last changes before the release

A second reader (a model) judged the changes after c6775767, through b4a91048. It wrote none of them, and ran nothing. `docs/promises.md` did not change.

| Change | Verdict |
|---|---|
| `SimWitness.keepLists` (59b13ce1) | **Less strict than it need be, and not approved.** A `Lifetime` restores a dropped dictionary, whose lists are nowhere else, so those must be spared. But every dictionary's are, and storms erase only in the seeds that start a `Lifetime`. So no storm loses a list any more, and only scripted tests show that a leader writes them again. Only that one origin's lists should be kept. `Lifetime` itself did not change. It has since been narrowed so (`keepListsOf`), and this reader approved that. |
| `Ledger.mayDecode` | Loosened as far as the rule demands: an erasure holds from when its list is in the witness. An erased value still may never decode. It takes the list's word for the codes, and doesn't require that the erasure commits later. Only `HistoriesDrill` holds nulls against what clients asked for. |
| `AllIsWell` passes over a rack that has every seed | As strict. The warning is new, and nothing in a run could end it. The cold start still follows. |
| `Autopsy`, `CaseSpotter`, `Settings.mergePolicy` | As strict. They only count cases, and one more must be reached. A quarter of the seeds now merge in tiers. |
| `GetOrAssignTest` (0246d401) | The old test was wrong, since the manual promises one load only to calls that are waiting. The new one has the same seed, calls and assertions, and still fails if waiting calls don't share a version. |
| `EarlierErasuresTest` | Now approved. It waits for a clean `status`, as the changelog's upgrade step says. `LostErasuresTest` starts a leader while the witness is away, though not on an earlier release's disks. |
| `DatedErasuresTest` | Stricter. It makes a real erasure, and older disks must decode nothing. That puts back the promise which the last reader found weaker. |
| `ErasurePlants` | As strict. Three plants follow the source, and two are new. |
| `LoadLine` | The model was wrong. It gave a partition's run and a backfill different paths for the same file, which the product now compares. `Promises` and `Lake` did not change. |
| `MergePolicyTest` allows 644 files where it allowed 260 | Loosened exactly as far as the policy, from 256 to 640. Its limits on rewrites and on a merge's size are the same, and `PackAgeingTest` holds a small heap to 280. |
| `MarksTest` | It follows the rule that a retry's input may not shrink, and requires that refusal. The same three wrong pairs are refused, now in rising size. |
| `FlushingTest`, `RepeatedRowsTest`, `OutputTest`, `BitmapTablesTest` | Stricter: one more flush, a refusal where a load passed, a file that has only shrunk, and no advice that gives a wrong count. |
| `spark_checks.py` | It requires the refusal's cause where it required the advice, which depends on what other checks have loaded. `RulingTest` requires the advice, and the load with `as_="integer"` must still give the same codes. |
| The other tests that existed | They gain cases, follow a signature or share a helper. The changes to `NotesTest`'s steps, `MergeChecks` and `TableChecks` are the last reader's. |
| A follower's first read of a list fails in half of the seeds (a33a16e4) | Stricter. It adds a fault, and the check of late messages is the same. |
| `catching-seeds.tsv` (b4a91048) | As strict. The seeds were found anew, no plant is gone, and two are added. |
| `SlowDisksTest`, `SignalsTest`, the simulator's `Recovery` jobs | They did not change. The fix for a hung disk (61129833) is in the product. |

The late changes to the log and the leader were read as code, for a way to lose a committed entry. None was found.

| Change | Why it loses nothing |
|---|---|
| The same runs never raise a gate's floor (e9624552) | The gate acts as the old one would if those later surveys had gone unanswered, which could always happen. The first floor is as before. `rejoin.pml` still has the old rule, which includes these runs. |
| A restarted voter is absent until it has caught up (fbadbc65) | Only `status` and the choice of seats read that, and no quorum does. A voter that is catching up and is no member yet now counts as vacant, so its seat may move sooner, by the usual change of voters. |
| One note of the witness at a time (df5ff581) | Nothing is told before its note is applied, as before. The wait is bounded, and the end of a lead fails the note. |
| An heir must have just reached the witness (b61739bd) | It only narrows who is asked to stand. The election is the usual one. |
| `ErasureKeeper`, `ListedStrings`, `Stragglers` (d0256ead, 44da8f32, 61129833) | They change what an erasure lists and which node searches, and not how the log commits. They were read only for that. |

## A name's lost codes, once another dictionary has retired them

Seed 3675 failed at b4a91048 with "the name 'b' gave code 1 again". A dictionary `b` gave code 1 and was lost. In another history a second dictionary had that name, was resumed after code 9, and gave code 10.
The disks then went back to when the second was called `a`. The operator dropped it and created a third, `b`, which began at 1. No dictionary gave a code twice, and the three have different marks.

`Recollection` already held that a drop gives up a dictionary's codes under every name. But it kept the first one's code apart, though the second had retired it. It now counts a name's lower codes as those of the dictionary that has gone on after them.
Had the second been dropped as `b`, the old check would have passed too. The seed's workload and timing are unchanged. Whether 0.6.0 behaves alike was not tried.

A second reader (a model) found no broken promise, but saw that the seed contradicted a row of docs/history.md, by which the new `b` should have stopped. `Standing.isNameLost` lets the drop free the name. The manual now says so, which was that reader's condition for approval; the product is unchanged.
The reader also noted that any higher load moves the codes to their new owner, where only a resume that retired them should. So the check was narrowed: a dictionary now takes over only those of the name's codes that its own history has retired.

## A second reading of the fence

Judged by a model that wrote none of it, at 85194848 and 3a76d02e. All was read, and nothing was run, so each schedule below is reasoned and not reproduced.
No schedule was found that gives a code twice, or lets an old or empty disk vote, while the witness is sound.

### The acts of rule 3

| Act | Verdict |
|---|---|
| Sweeping closed attempts, releasing shards, making room, clearing drops, discarding lost versions, taking a moved identity | Each waits for the witness. `Room`'s wait has no planted bug. |
| Deleting unreadable files | It has no test of the placement, and needs none: every shard that was ever there counts as departed until it is released. |
| Telling of a commit, an abort, a new id, a drain or a drop; a backup's records; leaving a joint roster | Each waits. |
| Confirming a create, alter or rename | Each waits for the dictionary's record, which shows the change. |
| Confirming a restore, or a new import plan for a held dictionary | **These don't wait,** since the dictionary's record doesn't show them. A fence can make a confirmed restore unfinished again. |
| Confirming `upgrade` | It doesn't wait. That is harmless while there is no level above 6. |
| Purging by a deadline, and leases | They rest on the list, which is in the witness first. |
| The joiner's answers | It is an ordinary writer, so the leader's waits cover it. |
| Merges and folds of an unwitnessed version | A node that has seen the version stops loads if it is lost. The folds' own code was not read. |
| Remembered checks, early moves, audit lines | Not read beyond a search for deletions, which found none. |

### The code against the design

| Point | Verdict |
|---|---|
| The fence, raising it through another voter, both stores' swaps, `Renumber` | No fault seen. |
| `holds_position` | Not in the code while a dictionary is open. After most voters are restored, codes rest on the record's heads alone, as in 0.6.0. |
| `copy_first` | Not in the code. A log whose snapshot is past the fork is emptied, which can call for an operator. Its file is kept. |
| One voter and the witness go back by a snapshot, the other holder is silent, and the third is behind | The cluster used to wait, and now goes on. No fence can avoid that. The promises name it only for most voters. |
| The roll call ends with a third of the nodes | After a second election in a cold start, it may end before the nodes that remember have started. |
| A lone survivor | It no longer serves a confirmed version whose note it lacks. |
| An emptied node | It can't rejoin under a leader that has never reached the witness. |

### Tests and checks

| Change | Verdict |
|---|---|
| `OneLog` excuses a lost unwitnessed command, in the simulator and in `LogCluster` | **Too wide.** Any earlier harm and any earlier fence excuse it for the rest of the run. It should need a voter's loss after that command, and a fence after that. |
| `Barrier` waits for the leader's first write | **Too wide.** The product answers some requests on a barrier alone. |
| `whatOnlyTheMovedLogStillHoldsIsKept` has no snapshots | **Less strict.** The old workload should stay beside it. |
| `LogStorm` commits once before its faults | Slightly less strict: no fault comes before the first write. |
| A move beside a lost disk ends a run with a `resume` | The design's price. The later drills of that seed are skipped. |
| `ActsOnlyOnceWitnessed` | New. It goes by the catalog when a record is sent, so it would miss a position that is too early. |
| `silent-voters`, and the fault trials without their operator | Stricter. |
| `RivalsTest` | The tests of flags went with the flags, and races replace them. Nothing replaces the test of a drop beside its earlier entry. |
| The other stories, plants and unit tests that named `give-up` or entries | As strict, or their subject is gone. |

### Joined calls (f6b26600)

| Change | Verdict |
|---|---|
| `LoadRules.mayBeIn` | Right. A repeated call may be answered from a later version. Refused and partial calls are still caught, and the test of time is new. |
| `JoinedCalls` excuses refused calls after a duplicated request | **Too wide.** It excuses all of that caller's calls, and not only those in the request. |
| `StreamDrill` | It lets a call that failed for certain be wholly committed, unless that had invalid ids. |

[The design's page](../fence.md#what-the-second-reading-found) says what was mended.

## After the fence

A model that wrote none of them judged the changes after f7c514d6, through 54c7a8aa, apart from c6a243ac and 8383ab52. It only read, and ran nothing. The verdicts are on that source, before any narrowing.

| Change | Verdict |
|---|---|
| A cold start gets `resume --nothing-lost` (2cddfe5d) | Right for three voters, which needed `give-up` at f77c00bd. **Too wide for five,** which then got no help. As read, four copied folders beside a wiped one now wait, which is a regression. Help only fewer than five. |
| `ActsOnlyOnceWitnessed` excuses a departed shard's staged strings (6d8b3778) | **Too wide.** It goes by the committed placement, so an unwitnessed move is an excuse too. Check the witnessed placement's shards as well. |
| It excuses a repair that ends after its shard has left (f243926d) | **Too wide.** That covers any file renamed after the move or up to 100 ms before it, a merge's too. Require that the node lacked the version before the rename. |
| `HistoriesDrill` notes a setback twice (1e27a7e3) | The drill was wrong: a returning leader's evidence may stop loads. But **too wide,** since it also excuses a stop when nothing was lost. Require a fence and a newly set-aside log. |
| `MonitorTest` polls until one pass asks for no status (d1e57681) | **Too wide.** Polling that asks only now and then would pass. Wait until the counts rest, and then judge one pass. |
| Models and searches deleted (6d8b3778) | Right for `give-up` and the old entries. But the large search of `fence.pml` with `BOOKKEEPING` went with no reason given. `hear_seeds`, `hold_written` and `hold_stays` went too, though short rosters and holds remain. |
| `LogTap.mayBeLost`, `LogCluster.mayBeRevoked`, `Barrier` and `UnfinishedMovesTest` (9146057f) | Stricter, as the earlier reading asked. Some slack is left. A repeated command is dated by its first twin. After one restore and fence, no later leader's barrier is checked before its first write, where only a leader from before the fence needs that. |
| `SimWitness` shows the gap to the next read of the label (f243926d) | Right. The schedule that it removes needs a bucket that is emptied and refilled between two requests. It should apply only with `swapsIntoAGap`. |
| Two plants get a second edit (841e8033) | Right, if their stories pass with that edit alone, which was not run. The two changed stories are stricter. |
| `MonitorTest`'s gate, and `SwapTest`'s hang-ups (cba2794e) | The tests were wrong: two voters now go on, and a swap's outcome may be unknown. Such swaps are bounded, but left out of the count of double replacements. |
| `ArchitectureTest` (bc1523e9) | As strict. Protocol code may not use the new edge. |
| `RehearsalTest` plays one round (3f5ff31f) | As strict as before. It does not cover the second round that a node now plays. |
| `BackupTest`'s unfinished restore (7d71e969), `BitmapTablesTest` (20be391b) | The product changed on purpose. Going back is still refused, and so are the same queries. |
| `DiskTrialTest` allows 12 s for 8 (fd34816b) | The trial now also finds whether the limits share their time. Its figures are held as tightly. |
| `JoinedCalls` and `StreamDrill` (0e3e27fd) | Stricter. |

The other deleted lines in tests were skimmed, and showed no loosening.

**A fence through an emptied node (8df9ba01)** is safe as read. That node only makes the compare-and-set, on the asker's record and only if it is labelled. The asker still judges the position and the majority.
As with any voter that is asked, this assumes that its witness is the cluster's, and no stale copy.

## A plant that the idle check had made harmless

Since a9c8fe2d an idle node checks the index runs that it has found, so `WrongIndexTest` no longer caught a search that skips that check. The scripted plant now removes both checks.
The storms still have to catch the plant as it was, with the idle check in place. No second reader has seen this.

## The simulator's checks after 4,000 seeds of the fence

Eleven seeds failed at 90d0f299. Two were a stall of the product, which 8df9ba01 ends. The builder put the other nine down to the checks, and changed those in 1e27a7e3, 6d8b3778 and 0077b19d. de0575c1 then narrowed the first two, as the reading above asked.
A second reader (a model) read the differences of 0077b19d and de0575c1, and ran nothing:

| Change | Verdict |
|---|---|
| `LogTap` takes a command for witnessed once it is applied, if no running voter has committed beyond the record's position | Right. It goes by the record's own position, where it went by what had been applied when the record was sent. |
| A voter's move that is under way counts as a harm, so `AllIsWell` waits for it | It excuses one more state. Whether `status` should be clean during such a move was not examined. |
| The narrower excuses of de0575c1 | Each is stricter than before. A rename is excused if the node has just asked for a repair, which is wider than the reading above proposed. |

Six of 4,000 seeds then failed at 592bb037. One was [a bug of the product](empty-voter-keeps-a-failed-draft.md). The same reader read the two other changes:

| Change | Verdict |
|---|---|
| fc59bc15, for seeds 678, 2149 and 3895: a spare copy or a slow repair whose file got its name after its shard had left may be deleted | Right. Nothing can have rested on such a file, and one that was named before the move is judged as before. |
| db96d493, for seeds 660 and 2988: if a storm destroys every node that could reach the witness, one survivor gets its way back | Right. The witness was down for the whole cluster, and the manual says that loads then wait. |

## Copied blocks, catching up and skipped lookups

A second reader (a model) judged four older changes, and those after 36f693cd through dcea37cd, apart from the witness, the leases and the owner files. It ran nothing, so each case was reasoned and not reproduced. No second reader has seen the mends.

| Test or check | Verdict |
|---|---|
| `MisjudgedStragglersTest` had seeds 21 to 60 (d527b4ca) | Less strict. It had 21 to 546, for a fault that about one seed in a hundred shows. Forty seeds miss that two times in three. **Mended:** the whole range is back, and passes in 400 core-seconds. |
| `ModelPromises.checkCaughtUp` (31a1b8f6) | The old rule no longer holds, but this one was too wide. Before the bound, a row that no source ever had passed once in a copy, and any number of times in bitmaps. **That is mended,** and 36 seeds that catch up pass. Bitmaps may still repeat a true row, as a union allows. **It stands** that rows before the reach may gain a source's rows unnoticed. |
| `CanonizerTest` lets a cell be judged alone (183eac10) | Stricter in that no row changes another's code. Less strict on junk: in a column of bytes, `${advertisingId}` among text UUIDs got a code, which added one to a count. 0.6.0 refused it. **Mended** for such macros, with a test (22b33cee). Other junk, such as `NotAvailable(12)`, still gets a code, as the manual says. |
| [The scripted plant of an unchecked index](#a-plant-that-the-idle-check-had-made-harmless) | As strict. The plant's old form remains for the storms, and has a catching seed. |
| `DiskTrialTest` allows 18 s (6ba3dee9) | The trial changed on purpose, and times each step twice. The price is still held within 2%, now through a pause too. |
| `ZonesTest` is split, and its distant node has steady disks (d527b4ca, 7f74c418) | The test was wrong: a dead follower cost as much as a distant one. The limit is the same, and the other half also requires the strike. [The next reader](#the-witness-leases-and-zones) found it less strict. |
| `JoinerTest` allows 200 lookups for 100 (b52ef195) | It follows a redesign. With no skipping there are 450, so it still catches that. |
| `NamesTest` allows one more lookup | It follows the product, and still catches a lookup that recurs. |
| The plant "a list erases any string that has its code" has two edits | Right, if its story passes with the second alone, which was not run. |
| The aged rig waits for one node's merge (f8804e2b) | The rig was wrong. Its hour is now lighter, so don't compare it with earlier ones. |
| `OpenBlockTest`, `OverlappingRunsTest`, `Lake`, `TableBitmapsTest`, `BitmapTablesTest`, `CountChecks`, `MemoryDisk`, `MountedDrive`, the standby's script | As strict, or stricter. The other deleted lines showed no loosening. |

| Product | Verdict |
|---|---|
| `CopyCheck` | No single flipped bit was found that gives a wrong answer. But unlike `SlabCheck` it didn't check the slab's shard. A slab with a wrong one would have passed as checked, and become a spare of that other shard. **Mended:** it hashes the first string, and `CopyCheckTest` has such a slab. |
| Stranded runs | R4 holds. A run rejoins only at an equal rank and digest, and the chain must still vouch for it. |
| `Resumptions.keepCopy`, `Closure.breaksATie` | No fault seen. The copy stays held, and a tie's code is forgotten only where no code was given. |
| `CatchUp` | It removes no row, and refuses a copy whose rows could come twice. |
| `SlowNodes` | It only chooses a load's first strikes. |
| The gateway's pinned encodes | No fault seen. A version has its own rule, a node checks the name, and any doubt goes to the catalog. |
| `SkippedLookups` | No wrong code. But a known call failed with its load if that failed before the late lookup's 600 ms, though `docs/streams.md` says that such calls are answered while loads are stopped. **Mended:** after a definite failure it gets its lookup. `JoinerTest` reproduces that, and has a plant. A load whose outcome is unknown still fails all calls that it has. |
| `RawCells`, `Sleepers` | No way to a second code was seen in the first. The second tests each condition again under the voter's lock. |

## The witness, leases and zones

A second reader (a model), which wrote none of them, judged the changes after 36f693cd, through 33baaf32. It only read: nothing was built or run, so each case was reasoned and not reproduced. No second reader has seen the mends.

| Change | Verdict |
|---|---|
| `ZonesTest.norDoesADistantNode` has steady disks (7f74c418) | The test was wrong: it took the loss of the quicker follower for the cost of distance. The replacement was less strict, since nothing bounded a distant node on uneven disks. **Mended:** [the test](distant-node-slows-small-loads.md) has those again, and allows 1.1 times the median with that follower dead. That is the promise: the pace of the other two. It fails with the plant "a distant node serves small loads". |
| `LogTap.onceWitnessed` looks whether all is witnessed already | The check was wrong, but **the excuse is too wide.** It asks only living voters for their commits. If a leader applies further entries and dies, and its write then lands, those pass for witnessed. It should go by the highest index that any process has applied. **This stands,** since a change needs thousands of seeds. |
| `ActsOnlyOnceWitnessed` dates a copy by its folder's sync | The check was wrong: a copy counts only after that sync. As strict. |
| It excuses a file that is being read back | Right, but **too wide:** for 100 ms it excuses any file that a repairing node has renamed, even a load's or a merge's. It should excuse only a repair's. The plants in `Departures` should then be run again. **This stands** too. |
| `SimWitness.writes` leaves out lease notes | As strict. Its callers count or await writes of the record and of owner files. |
| `NamesTest` allows one more lookup | The test was wrong, since a slow first answer now causes one. Repeated lookups still fail it. |
| `RivalsTest.anOriginalThatIsBusy...` loads once more | The test was wrong: an original finds out at its next write, as the manual says. As strict. |
| `AfterRestoresTest.aCopyThatLacksAVoter...` removes the packs | As strict. It makes sure of what the test had assumed. |
| `LeasesTest.norUnderAnEarlierLeadersLease` | New, and it has a plant. It missed the repeated drop below, which now has a test. |
| `TakeoverStormTest` has 8 seeds; `ReadersMemoryTest`; `FenceMishap` has another setback | Stricter. |
| `check --deep` searches `resume` with rule 4 under `RESUMING=3` | A smaller search, which has never been run, in place of one that ran out of memory. It proves nothing yet. Its new search of claims with three clusters has never finished. The script and [the design's page](../fence.md#what-was-searched) now say so. |
| "Beyond recovery" is narrower | A stronger promise, and slightly more than the code gave. A voter that was only behind, and had saved no word of a later write, can't tell either. **Mended:** it says "have heard of no write" for "have been away". |

| Product | Verdict |
|---|---|
| `LeaseEnds` | A repeated `drop` waited for no earlier leader's lease, so a node that was cut off went on decoding for the rest of its 5 s. 36f693cd had waited. It is [**fixed**](repeated-drop-skips-earlier-leases.md). |
| `LeaseNotes` | No fault seen. A lease runs from before its note, which stays for as long. |
| `Member.process` and `Admissions` | No fault seen. A late `Join` must equal the one that the address gives now. |
| `Log.recorded` | No fault seen. It can only refuse a fence. |
| A load begins without waiting for the witness | Its codes are safe, since they leave only after its own commit is confirmed. But `Load.base()` asks as a reader does, and so led to the next row's fault. |
| `WitnessKeeper.requireFitToRead` | It passed any version of a stopped dictionary, unless a fork was known, and so could give a wrong code within the promises, as at f77c00bd. One schedule had a reader between a rival's stop and the note of its fork. In the other, every dictionary was stopped for another reason, and then a standby was resumed or all disks went back. It is [**fixed**](stopped-dictionary-shows-an-unconfirmed-version.md), with a test of the second schedule only. It was [the same fault](unconfirmed-version-is-shown-and-given-again.md) as an earlier one of open dictionaries. |

## The last fixes

A second reader (a model), which wrote none of them, judged the changes after 1c1f01d9, through 1af228ae. It built and ran nothing, so each case was reasoned and not reproduced. The timings are the authors'.

| Test or check | Verdict |
|---|---|
| `ZonesTest`, the distant node | Stricter: the old test remains on steady disks, and uneven ones have a bound again. That bound moves with a dead follower's pace, which this test doesn't limit. |
| `ZonesTest`, the lossy node | The test was wrong, since a median of 15 to 20 loads is mostly chance. The two new ones keep its ratio, and one keeps its timing. They miss only a slow start on uneven disks, which a minute's median hides. With a margin of 5%, the long one may yet fail by chance. |
| `StreamDrill` waits for a vacant name | The drill was wrong. `NOT_FOUND` passes only for a call that overlaps the time from the rename to the create. |
| `LatestTest.aLeaderThatWasReplacedInItsSleepDoesNotAnswer` | Stricter. Without the cut from the witness, `Succession` would hide a missing barrier. |
| `LastingClientTest`, `SharedSlicesTest` | Both had stopped catching their plants. The first keeps its assertion, and the second keeps its old case beside the new. |
| `ConversionTest` | The test was wrong to use a level that is no longer read. As strict. |
| `RuleTest` has other junk | Right. The old junk is now text anyway, so it would have passed without the guard. |
| `UnreadableFileTest`, `LostOriginalTest` | As strict for their two plants, whose edits are the same. But nothing now shows that the storms, or the drill of histories, still reach those faults. |
| `PlantedBugTest.search` | As strict. It searches the same seeds, and the catching one must still pass without the plant. |
| `ModelPromises` | Stricter. A gained row must have been in a source. |
| The mistyped day | Stricter. It asserts the order that shows the fault, which was left to chance. |

No two fixes were seen to undo each other, and no way to give a code twice.

| Product | Verdict |
|---|---|
| `Succession`, `Leader.latest` | **The manual promises more than they give.** A leader at rest misses a voter only after up to 4 s, and the other side can confirm a load in about 2. Between the two, "latest" misses that load though the witness is up. [The bug's page](replaced-voter-makes-a-second-majority.md#what-is-left) has this gap, but `docs/promises.md` and `docs/known-issues.md` name only an unread witness. Also, while one read of the witness hangs no other is begun, so the check is off even if a new read would succeed. |
| A table's step as one load | Right for `load`. But `encode` and `decode` lost their tasks of 256 copies too, for no gain. They now need spill room for a whole step. And with more copies than a quarter of the descriptors, a run that was one step needs a branch, which some catalogs refuse. That early end has no test. |
| `WitnessKeeper`, `WitnessRound`, `Consensus.hasSeenPast` | No fault seen. A stopped catalog's entry still leaves out forks and carries what was lost, a lost takeover included. |
| `Rivals`, `DecodeLeases` | No fault seen. The note of a rival outlasts later stops. `Resumptions` did not change. |
| `SharedLoads` | No fault seen. A call gets the extra lookup once, and never after an unknown outcome. |
| `RawCells` | No fault seen. A macro that is held as a UUID keeps its code. |

After that reading, `encode` and `decode` got their tasks of 256 copies back, and the dead follower's pace is bounded at twice the healthy one. The early end of a load's step still has no test.
Two plants moved to scripted tests because their searches had stopped finding them. The unreadable file's had run for 1,500 core-seconds, and `HistoriesTest`'s 80 seeds missed the lost original's. So the storms may no longer reach either fault, and why was not traced.

A reader who did not write it (a model) then read da2b0633, for [seed 350](scenario-leaves-no-voter-a-way-to-fence.md), and ran nothing. It is right: every voter that was left was cut off from the witness, and the manual says that a restarted one then waits. The way back is given only in that case, and within the same two minutes.

`MonitorTest` counted a new worker's own requests for the status among those that polling must not cause, so its cluster now has no worker. A second reader (a model) found that as strict.

A reader who wrote neither (a model) read two more, and ran nothing. `UnknownOutcomesTest` (55d32211) now has a real takeover in place of a swap of the witness's files, which had also rolled a record back. It is as strict.
`RivalsTest` (28f46bd0) keeps its old script as an expected failure, since [the product stalls](handovers-keep-an-outrun-resume-going.md). The script that passes keeps the lead from moving, so it is narrower, and its assertions are the same.
The same reader read 3ba5d225, which lets `SimulationTest` excuse one failure of seed 3810, by its exact message, as [a known bug](old-record-keeps-a-dropped-dictionarys-code.md). All other failures counted as before, and the excuse went with the fix.

Seeds 1 to 40 once gave other events in a forked JVM of 1 GB. Clearing soft references does change seeds, so the forks now have 3 GB. But that cause is not proven: nine further runs, one of them in 1 GB, all agreed.

## The last changes before 0.7.0

Each was read by a model that had not written it, unless its row says otherwise.

| Change | Verdict |
|---|---|
| `ModelPromises` forbids the loss of any row before a run's own bound, and not only an emptied day | Stricter. |
| `ZonesTest` takes the usual median over 15 s, not 3 | The limit is the same, and its base is steadier. It was changed after the test had failed. |
| `GrowthTest`, `SlowNodesTest`, `UnknownOutcomesTest` and `RivalsTest` set up their cases more surely (e6e341ca) | The assertions are the same. `UnknownOutcomesTest` no longer meets a leader that has only just been elected. |
| `ReplacedProcessTest` allows a replaced voter 9 s from its wake to exit, where it allowed 2 s after a load | **Looser.** The old limit held in only 4 of 16 seeds. |
| `StoppedDecodesTest` and `LostErasuresTest` no longer ask a restored cluster to decode without its witness | The product now refuses that on purpose. |
| `LostErasuresTest.aListHitsNoOtherStringThatHasItsCode` uses a loaded string | **The promise is narrower:** an import that pairs an erased code with an unrelated value loses that value. |
| `LogCluster` keeps all that a confirming leader has applied | At least as strict. |
| `ActsOnlyOnceWitnessed` excuses [a late segment](late-segment-fails-the-witness-check.md) that was built, and after an abort too | **A wider excuse,** for segments that never counted. It still catches its planted bugs. |
| Three planted bugs gained a second edit | A new guard had made the first edit harmless. |
| `SimulationTest` excuses named failures of a few seeds, and `SlowDisksTest` one of seed 20 | They are [open bugs](../../docs/known-issues.md). These had no second reader. |
