# A second reading of the tests that changed

A reader who wrote none of these changes compared the existing tests, checks, models and planted bugs at 1fa92428 with those at ff18fa61. The rules are those of the fixes: [1](known-codes.md), [3](erasure-by-value.md), [5](old-sides.md), [9](tables-agree-with-their-metadata.md), and [10 to 12](kept-days.md). K5 is [the store that ignores a condition](bugs/store-ignores-a-writes-condition.md), and K13 a refused run that dropped a rival's table.
The verdicts come from reading, except where a row says that something was run.

## Weaker

| Change | Verdict | What would mend it |
|---|---|---|
| `MirrorPlantsTest`: five plants expect any failure, where they expected one about rows. | Weaker. A crash would count as a catch. When they were run, each broke a real promise. | Expect "main went back" for the commit that is made on whatever is newest, and "rows" for the other four. |
| `ModelPromises.checkCodes` rounds each day down to an even one, and checks no miss once a run warns that it keeps rows. | Weaker. It skips an odd first day of a daily table, and one kept day excuses all the others. | Round only for tables without days, and excuse only the days that an earlier bound left behind. |
| `ModelPromises.checkCodes` judges a decode by the erasures at its start. | That follows rule 12. It is weaker in that no erasure is checked if the dictionary was restored during the run. | Go by the run's first view of the new history. |
| `ModelPromises.checkFollows` replaces `checkCaughtUp`. | It now covers every older day, in every seed. For a copy it is weaker: it compares counts where it compared rows, and any delete file or any warning of rows left out excuses every day. | Compare the rows' ids, and excuse only a day that the warning names or whose files were rewritten. |
| `checkOlderRowsStay` and `checkRetention` ask the product which days have lost codes, and whether another program changed the target. | Making such days again follows rules 10 and 11. It is weaker that a wrong answer of the product excuses its own loss, and that no plant expects the loss of a row before the bound any more. | Work both out from the model's own rows, and plant that loss. |
| `MirrorModel` drops the target when nobody can vouch for it and no snapshot is left, though the refusal doesn't advise that. | Weaker. It is a new excuse for a refusal with no way on, which rule 11 forbids. | Fail if the target has the only record of any row, or give that refusal a way on. |
| `MirrorModel.settle` compares a copy's columns and partitions with its source's in 7 of 16 cases, where it did so always. | Weaker. Rule 10 explains it only for partitions that are kept. | Compare the columns always. |
| `MirrorTest.soIsOneThatSawThoseRowsGoInAnEarlierRun` has become `ofAnOlderSuchDayEachRunWarns`. | Weaker. A run that was refused now succeeds with a warning, and leaves a row out. Rule 10 says that a table gains every row. Days further back were left out in silence before, so for those it is a gain. | Refuse the run, or keep an expected failure and a known issue. |
| `MirrorTest.withoutBranchesATableIsKeptAndCanGrowByWideningTheBound` was replaced. | Growing by a wider bound ends with rule 10. It is weaker that nothing checks that a run which is refused a branch leaves a published target's metadata as it was. | Put back that assertion, with the renamed column. |
| `docs/promises.md` puts a witness that ignores a write's condition outside the promises. | Weaker. Rule 1 lists this (K5) among the bugs to fix. `store_heeds` in `claims.pml` shows that a read just before the write is no cure. | Count K5 as open, until there is a fix or a proof that there can be none. |
| `StreamStallsTest`, which is itself new, gives a call 8 s beyond its timeout where it gave 7, and wants it to end where it wanted it to fail. | Weaker than its first form. With every node down, a call that succeeded would pass. | Assert the failure again, within 7 s. |
| `OperatedCluster.erase` says that the old side is stopped whenever it is asked to. | The new step follows rule 5. It is weaker that every test which uses this helper now excuses that refusal, even one with no old side. | Keep the helper strict, and give the word only in tests that leave an old side. |

## The others

| Change | Verdict |
|---|---|
| `docs/promises.md` gives the exit statuses of three more commands, and narrows the limit of a restored witness to whole devices and buckets. | Stricter. |
| `docs/promises.md` lets "latest" wait for a version that a cut-off voter has shown. | Follows rule 5. |
| `OperatorsChangesTest` waits a second before it fills the disks. | As strict. Its timing changed, but only so that the set-up has ended and the change is sent. The fault and the assertions are the same. |
| `BackupFolderTest` erases from another first code each time. | As strict. A repeated part of an erasure no longer makes a version. The numbers of codes and the assertions are the same. |
| Plants in `CatalogPlants`, `LogPlants`, `FencePlants` and `ErasurePlants` move with the code, and `RestoredWitnessTest` and `UnknownOutcomesTest` gain cases. | As strict, or stricter. |
| The expected failures of a stalled log's reader and of `WitnessStallsTest`, both new, have other triggers or seeds. | As strict. Both must still show their bugs. |
| `claims.pml` and `check` lose the limit `keeps_word`, and gain `dropped_forks` and the model of leases. | Stricter. Drops and resumes that were ruled out are now searched. |
| `KnownIssuesTest` and its build gain a jar, a JDK and some output. | As strict. |
| The simulator gains `RacksStayApart`, three cases that must be reached, and a layout in three zones. | Stricter. |
| `SimulationTest` no longer excuses seeds 1134 and 2915, nor `SlowDisksTest` seed 20. | Stricter. The three bugs are still open, so that those seeds pass shows no fix. Each has a scripted expected failure, in `AbsentFromAResumeTest`, `VacatedSeatTest` and `SlowSyncsTest`. |
| `HistoriesDrill` loses `checkListed`, and loads lost values again instead. `Recollection` goes by values, and lets a code that nobody was told of be null if an erased value was loaded again. | Follows rule 3. An erased value may now decode under no code. |
| `HistoriesDrill` and `TakeoverStormTest` change the witness, drop and replace, and answer the advice of a wide margin with a code above all that were shown. | Follows rule 1. They still try the least code first. The storm keeps its 72 seeds, its 50 faults and its least number of takeovers, though half of the faults now come after the change of witness. |
| Seven plants in `FencePlants` and `WitnessPlants` gain a second edit, which turns off a new guard. | As strict. Each added edit was run alone, as was that of a new plant, and no test failed. So the first edit is still needed for the catch. |
| The plant "another witness is told of a dropped rehearsal" has gone, and its test in `OldRecordTest` expects the opposite. | Follows rule 1. The opposite is now planted. |
| The plant of a restore that is resumed below its lost original is given to `HistoriesTest`. Other plants move with the code. | As strict. |
| `ErasurePlants` merges two plants, drops the one that hits by position, and gives the one about spellings to other tests. | Follows rule 3, since hiding and purging use one test, by value. It has more plants than before. |
| `FormerOwnersTest`, `StandbyTest` and `RivalsTest` expect a refusal where a resume passed, or other words, and then resume higher. | Follows rule 1. |
| `RivalsTest.theOriginalGoesOnAboveARehearsalThatWasDropped` loses its failed load. | Follows rule 1. With that load the resume must now be refused, which `KnownCodesTest.notOnceTheStandbyHasDroppedIt` checks. |
| `WitnessMemoryTest` goes on by a backup and a restore, where it deleted a rival's record. | Follows rule 1. |
| `LostErasuresTest` counts one or two searches, where it counted positions, and checks the new digests. | Follows rule 3. Five searches for five erasures would still fail. |
| `LostErasuresTest` tests a list that can't be written again only in format 6. | Follows rule 3. `ValueErasuresTest` shows that a new list is written again whole. |
| `RespelledErasuresTest` expects one import to be refused, and one alter to pass. | Follows rule 3. Both still check that the value stays erased. |
| `ImportAndEraseTest` expects version 3 for 2. | As strict. So large an erasure now takes two lists, and its repeat still adds none. |
| `BackupFolderTest`, `LeasesTest`, `PurgeDeadlinesTest`, `OperatedCluster` and `ZonePlants` | They only gain. |
| `MirrorPlantsTest` has other seeds. | As strict. A seed only saves time, and the search is as long. |
| `MirrorPlantsTest` loses the three plants about a staged step's bound and an abandoned branch, and the model its check of that branch. | Follows rule 10. A staged step no longer has a bound. |
| `BoundTest` and `MirrorTest` no longer expect a partition astride the bound to be refused, and that plant has gone. | Follows rule 10. Such a partition gains rows and loses none. |
| The model has other odds, backfills, retention within a day, cut manifests, a busy source and a follower. It must reach other refusals. | Follows rules 9 to 12. |
| `MirrorTest` expects older days to gain rows, days with lost codes to be made again, and other names of refusals. | Follows rules 10 and 11. |
| `MirrorTest` expects a refused first run to leave a table with no snapshot, where it left none. | Follows rule 11 (K13). |
| `TableBitmapsTest` expects `--restate` in two messages, and no reach back to the last update. | Follows rule 10. It still runs `--empty`. |
| `docs/promises.md` says more of an original after a takeover, and of voters that run twice. | Stricter. The limit that is left was part of the old one. |
| `LostErasuresTest` expects an original with a standby to refuse decodes while the witness is down. A fixed case's script gives `--old-side-stopped`, which `Rights` now lists. | Follows rule 5. |
| `StoppedDecodesTest` plays five more schedules, and keeps the old one. | Stricter. |

`CatchUpTest`, `RefillTest` and `HealingPlants` had another reader. New tests were read only where they replace an old one.

## Later changes

The five planted bugs of tables that took any failure were mended, and the exclusion of a store that ignores conditions was taken out of the promises again. The other weaker rows above stand.

Another reader read these, and ran nothing.

| Change | Verdict |
|---|---|
| `CatchUpTest` has two forms. | As strict. |
| `OperatorsChangesTest` waits a second after its set-up. | It no longer fills the disks during the save of a `create`. Acceptable. |
| `ArchitectureTest` allows `URLEncoder`. | Slightly looser. That class does no I/O. |
| The script `rerun-erase-wedges-the-catalog` picks its sealed file by two words. | As strict. |
| `HistoriesTest` excused a needless stop on seed 6. | Weaker. It is now an expected failure of its own, as the reader asked. |

A third reader found these two weaker, and they stand. The first also skips the script's last checks when it applies. The second would pass if that refusal were always called doubtful.

| Change | Why |
|---|---|
| `KnownIssuesTest` expects [a crowded heap](bugs/loads-in-many-dictionaries-swamp-a-node.md) in some runs of one script. | 1fa92428 shows it too on a busy machine. It is an excuse, and the bug is listed as open. |
| `UpgradeTest` takes status 3 for an `upgrade` that is refused while a seed is down, if the message tells of a doubt. | `upgrade` is now a change like the others, and a try that got no answer leaves a doubt. |
