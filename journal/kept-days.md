# Days that outlive their events

Bitmaps are kept for years, and events for weeks. This page has the rule by which an Iceberg target keeps what retention takes from its source, and still follows deletes. [The rest of the design](iceberg.md) is older.

## The problem

In 0.7.0, `--since` answered two questions with one guess for each run: what to add, and what may be removed. So a run could disagree with the last one, with a rival and with retention.
Testers (models) found sixteen faults on real processes. In five, following the product's own advice lost days for good. Each has a page in [bugs/](bugs/).

## What a run may remove

| Option | |
|---|---|
| A window that is a property of the table, and no `--since` on copies | It is the simplest. But users' jobs have the option, and some keep coded days. Not built. |
| Always seal the source's oldest partition | A young table has only that partition, so no delete would reach its bitmaps. One late row in an older day would also unseal the day that retention is in. Not built. |
| Replace a partition if the source has no fewer rows | Late rows hide what retention took, and every delete looks like retention. Not built. |
| **Remember the source's earliest row** | Chosen. Retention takes the oldest rows first. While that row is there, whatever else has gone was deleted for another reason. |

The earliest row comes from the manifests' statistics for one partition. Only a file with deletes or no statistics is read, and only if it could have the earliest.

A delete of that very row can't be told from retention. So the run is refused, unless some run's `--since` has left the partition behind, which is the user's word that retention is expected there. Warning and going on was not chosen for that case, since a count would stay too high with status 0.

Three things defeat the plain rule, and each has a remedy:

| | Remedy |
|---|---|
| A late row arrives in a day that retention has passed. | The table remembers how far retention has come, and looks for the earliest row only from there. |
| It arrives in the very partition that was the oldest. | If the next partition has been emptied, retention is taken to have gone past that too. |
| Retention passes over one old partition for good, as a job that drops one day each night does after a failure. | A partition that was left behind is kept if it, or the one before it, has been emptied. This was found by reading, after the model had passed. |

## What a run adds

Every run adds every unit that the target lacks. Bitmaps can always take them, since a union doesn't mind repeats. A copy can't once the source has rewritten a kept partition, since the new files may be the old rows.

Replacing such a partition whenever retention has not reached it would be the friendliest. It was not chosen, since a customer's shorter retention would then take rows before `--since`, which the manual rules out. Refusing always is what [stopped the hourly job](bugs/every-erasure-request-stops-load-with-since.md). So rows are counted: a run warns if the numbers differ, and is refused only if the source surely has more, just as the partition leaves the bound.

## Steps

Staged steps used to remove files, which tied a branch to its run's bound. Now they only add, and the last commit removes what the publishing run's own options allow.

Carrying a branch over a move of `main` was not built. Its files would have been added by snapshots that are not ancestors, or removed and added again, and Iceberg's incremental expiry may delete either kind. So a run whose branch a follower has published over makes those steps again, and keeps them in memory.

## What it costs

These are the seconds of cold commands with `--since 20d`, on 500 daily partitions and four cores of a busy host. The two releases ran in turns, three times each.

| | `load` in 0.7.0 | Now | `bitmap` in 0.7.0 | Now |
|---|---|---|---|---|
| After an append | 1.6 to 1.7 | 1.3 to 1.6 | 1.4 to 1.6 | 1.4 to 1.7 |
| After a delete | 1.8 to 2.0 | 2.0 to 2.4 | 1.9 to 2.3 | 2.0 to 2.1 |
| Nothing has changed (timed once) | 0.9 | 0.9 | 0.7 | 0.7 |

A table of 100,000 files was not timed again.

## What a tester found

A tester (a model) tried the first version on real processes for half an hour.

| Found | Remedy | Test |
|---|---|---|
| Steady rows of 1970, or a late row for the day just dropped, hid retention from `--since all`. | The third remedy above, which now also keeps the partition after one that retention has reached. | `MirrorTest.aLateRowDoesNotHideTheDayThatRetentionIsIn` |
| A delete hid as many late rows from the count, so nothing warned. | Any difference warns. | `aDeleteInADayThatHasJustLeftTheBoundStopsNothing` |
| `--empty` had become `--restate`, so one left in an old job wiped its day. | It works only within `--since` again. | `emptyReachesNothingBeforeTheBound` |
| A backfill's misses before `--since` were never filled in. | They count everywhere, since making such a file again loses nothing. | `missesBeforeTheBoundAreFilledIn` |
| A source that gained a finer column of time stopped its job for good. | A target goes on by its own column while the source is partitioned by it. | `TableHistoryTest.aJobGoesOnByItsOwnColumnWhenTheSourceGainsAFinerOne` |
| A mistyped `--restate` passed in silence. | It warns. | `retentionWithinADayIsRefusedAndADeleteThereIsNot` |

## What the model found

The model gained retention that stops within a day, backfills, restores with every pair, cut manifests, runs beside a busy source and a follower, and a user who follows each message. Its main promise needs no knowledge of the rule: a row that is older than all of its source stays until its partition is named.

| Found | Remedy |
|---|---|
| At seed 114, `--assume-same` passed a retired code. A compacted file whose snapshot had expired was judged by the last lost mark, and not also by the table's. | It must pass under both. |
| At seed 226, a run that resumed a branch failed to copy the files that the user had vouched for. It looked for their statistics in the branch's manifests. | It lists `main` for them. |

My first guess at seed 114 was wrong, though it was a hole too: only the highest lost code was looked up. Now any resumption that the lost history doesn't share counts.

A planted bug that takes in a partition astride a fixed time was not caught in 17 minutes of search, and was dropped. `BoundTest` has that case. The model has no rows with no time, and no `--as`.

## Where the model is weaker than before

A second reader (a model) compared it with 0.7.0's. These were not mended:

- A copy's day before the bound is checked by its number of rows, and any warning or delete file excuses all such days. Any warning of kept rows also turns off the check of misses.
- Erased values are not checked in a run that a restore has interrupted.
- Two excuses are the product's own word: which files have lost codes, and whether another program has changed the table. No planted bug removes a row before the bound.
- If nobody can vouch for another program's change and our last snapshot has expired, the model starts a new table, which the message doesn't advise.
- A copy's columns and partitions are compared in fewer than half of the calm runs.
- No test checks any more that a run which is refused a branch leaves a published target's metadata alone.
