# A rerun gave a code where the first run gave a null

**Found by** an independent tester (a model). It was never released.

**How it showed.** One load had the same readable 16 bytes in a column of bytes and in a column of strings. The string got a null, and on a rerun the UUID's code.

**Cause.** Such a cell [is a UUID if the dictionary holds that UUID](../values.md#sixteen-bytes-judged-alone). A first run asks the version before it began, and a rerun asks the load's own. So any load that added the UUID in between had the same effect.

| Option | Verdict |
|---|---|
| A held UUID no longer makes the cell valid | Ids that 0.6.0 let in would lose their codes. |
| A rerun asks the version before the load's | It misses a load that ran beside the first. And a rerun of a load of 0.6.0 would call invalid what that load had given a code. |
| The version records which one each run had asked | It needs a new format, and leaves a null beside a value that has a code under the output's own mark. |
| The first run fails after its commit, and is run again | A part that exceeds the share of invalid rows can be rerun only with the same count, so it might never get an answer. |
| **The first run looks those cells up again in its own version** | Chosen. Its codes are then those of any rerun, and of `encode`. |

**Fix.** Each stream of a load or a contribution keeps its invalid cells of 16 bytes in the spool, and looks them up as its codes are read (`DoubtedRows`).

**Test.** `RuleTest`: `everyRunGivesJunkTheCodeOfAUuidThatItsOwnLoadAdds` and `soDoesACrewWithOneThatAnotherLoadAddsMeanwhile`.

**Cost.** Each such row takes 24 bytes of the spool, and each 1,024 of them one lookup. That was not timed. The first run has counted and listed the row as invalid before it can know, so a rerun may count fewer.
