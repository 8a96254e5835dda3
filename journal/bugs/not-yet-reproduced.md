# Suspicions that have not been reproduced

From independent testers and from those who wrote the fixes (all models). Each was read from the code, or seen once by hand. None has a test.

## Losses and wrong answers

- `born()` may miss a copy whose files the node's user doesn't own. `isResumedSince` may forgive an abandoned history that has a `resume` of its own.
- `Room` trusts cached pages when other holders verify a shard, and `Departures` releases a shard on one holder's proof that was not read back.
- While writers of the third release share a dictionary with newer ones, the newer checks on spellings miss what they add during a newer load.
- Raw 128-bit ids after decimal ones, and decomposed kana or Hangul, get second codes with no kind (seen once).
- A late rerun with no id undoes a restatement that the third release made (seen once).
- A load with no `--id` that gets SIGTERM leaves no claim beside other output (seen once).
- A mark of size 0 vouches for any code. Spark checks sizes by Parquet's statistics, so not in files that lack them. Where it writes codes that share no mark, a file whose only code is 1 passes.
- Separate loads on two mounts of an object store don't see each other. A deletion can race a newer output file.

## Crashes and hangs

- `create` goes by the leader's memory alone. Hundreds of busy dictionaries, a smaller node or a drain can still fill a heap, and so can one shard's new strings from many hundreds of writers.
- A caller at just over 8 KiB a second can slow loads on a small node. The gateway can't tell that a JSON caller has gone.
- Lookups share no progress as loads do, so decodes over a saturated link time out on healthy nodes: 34 calls of 64 threads at 50 Mbit/s, against 9 in the third release (one run each).
- Many Flight decodes that are sent before any is read take every turn. `Snapshot.checkAfterMiss` may share a `read` caller's survey through the gateway.
- A stuck move blocks `dropAWastefulFile` in its whole dictionary, and a begun move to a dead, full node blocks its shard. `requireFit` refuses a folder at its own address after `--repair-after`.
- A cut-off voter's stale doubt may halt a cluster that was resumed. A `chown` of an overlay's lower layer halted one for no reason (seen once).
- A first-release cluster with a moved voter waited for `give-up` after the upgrade (seen once).
- A reader that may not share its survey could read a whole upgraded dictionary at each `encode` that misses.
- Voters keep about 80 bytes a version, and the topology may pass the limit on a message at 1,800 dictionaries on 250 nodes.
- Dictionaries heal about one at a time: a busy one slowed the others' repair from 26 s to 55 to 95 s.

## Tests that a second reader judged weaker than before

| Test | How |
|---|---|
| `SequencesTest` | Its model repeats `isLater` and `revives`, so it shares their faults. `Work` always appends, and has no empty files. |
| `OverlapsTest` | It was loosened after seeds failed: `firstBegan` takes all loads with no id for one job. |
| The plant "R4 pages are read unchecked" | Storms caught it at seed 10. Now only `RottenStringTest` does, which takes any exception. |
| `AdmissionsTest` | A folder with no identity is admitted at a member's address, and `requireFit` has no test of a refusal. |
| `Contributors`, `FickleCrew` | They skip the check of a crew's strings, so it never meets faults. |
| `LogStorm` | It looks for needless doubt only if no operator acted. The log's `LostHistoryTest` no longer covers "holds committed changes". |
