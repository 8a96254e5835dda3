# `--max-new` held for only part of a table's step

- **Found by:** An independent tester (a model).
- **Showed as:** `--max-new 100` let in 199 permanent codes from two files, one of which had a delete. `--dry-run` refused the same command.
- **Cause:** A step was one load of its plain Parquet files, and one more for each 256 others. Each was judged alone, also by the dictionary's own limit and by the guard against a wrong column. The first response only changed the manual to say so.
- **Fix:** A step of `load` is one load, and `--dry-run` tries that same load. Copies hold descriptors, so a step ends early if they would take over a quarter of the process's limit. The manual's promise is back.
- **Not chosen:** Giving each load what the last left of the limit. That gives out permanent codes before it refuses, and mends neither of the dictionary's guards.
- **Test:** `TableCodingTest.theLimitsOnNewStringsHoldForAWholeStepThatHasDeletes`. The early end has no test in the suite. In one trial, 1,500 Avro files and a Parquet file were one version under a limit of 20,000 descriptors, and six under 1,024.
- **Cost:** The plain files of such a step no longer go to the workers, and all of its copies lie in the spill folder at once. `encode` and `decode` still give their plain files to the workers.
