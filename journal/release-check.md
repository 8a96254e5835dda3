# Upgrading from each release

**Question.** The stored clusters in `cli/src/test/stored` are small, and tests know how to open them. Does a user who has only `CHANGELOG.md` get everything back?

**Method.** Each of fb46cde, f10d56e, 80d4565d and c2d82069 was built from its source, and ran three nodes on loopback, the middle two with TLS. It loaded two hours of 100,000 rows into each of two
dictionaries, text from CSV and UUIDs with nulls from Parquet. It wrote outputs, exports, and bitmaps in all four formats. This release then took over, by the changelog's steps.

| Held against the input rows, or the old release's own files | All four |
|---|---|
| `cluster start`, `upgrade`, a clean `status`, `verify`, and the old client fails | Passed |
| Exports are equal; old outputs and bitmaps decode and count | Passed |
| An old id run again, and an encode at version 1, write the same bytes | Passed |
| More loads keep the old codes, and the new ones are dense | Passed |
| Old and new bitmaps count together, and one table sums up old and new outputs | Passed |
| `adopt`, and then `--append` to an old folder; `backup` and `restore --check-only` | Passed |

The first two releases were given `alter --as` and `count --assume-same`, as the changelog says. One command was refused: the first release's job, run again into its adopted folder.
It takes two rows to learn that this needs `--revision 2`, which the message also says, and which works.

**Examples.** Each release's `sh` examples ran with this release, on other ports: those of the README and of the pages on the command line, counts, values, history, operations, security, benchmarks and the gateway's curl.
All printed what their pages say, but for the format's number after `upgrade`. Of the options in 25 commands' `--help`, only `--replace-partitions` has gone, and it has a step. So has `forget` on an old folder.

Nothing needed fixing.

## The examples for programs

These ran against the archives of 8b7e5985 and of 43bfb1ad, which has the release's code, changed only in their ports and in the version in the jars' names. Releases that print the same example were run once.

| Example | Releases | Result |
|---|---|---|
| The Java client's, on Java 17 with the archive's jar | All four | Prints what its page says |
| pandas through the gateway, in its three forms | All four | The same |
| curl, and both pyarrow and curl with TLS | All four | The right codes and values |
| PySpark, Java and `spark-shell`, on Spark 4.1 | All four | Prints what its page says |
| Bitmaps read by pyroaring, and by ClickHouse's query | All four | The right counts |

Examples call little of an interface, so `javap` also compared c2d82069's public classes for clients and Spark with these. `Extension` has gone, and has a step.
So have some members of `PackedBlock`, `Strings`, `RowTally`, `Spellings` and `Identity`, which no page named. Every metric and `PERMACODE_` variable that its pages name is still in the sources.

**Not run:** nodes off loopback or under systemd, `give-up`, Prometheus's configuration, and the old pages' examples for installing and building.

## A fresh clone, and the archive

| At 8b7e5985, and again at 43bfb1ad | Result |
|---|---|
| `bin/permacode demo`, and the README's example | Passed. Maven's libraries were already on the machine. |
| `bin/release`, and its checksums | Passed |
| The archive outside the checkout, with an empty environment and no Java on the `PATH` | It says 0.5.0, and runs its own Java |
| The README's hourly job, twice, on two workers against MinIO | 400,000 skewed rows decode to their input. The codes are exactly 1 to 169,877, which is the count of the input and of its bitmap. |
| All of `docs/hourly-job.md`, with `s3://` paths and `--on-workers` | Prints what the page says |

## Changed fault tests

0be75d71, 242a8eda and 54c02642 ask at least as much as the tests that they replace. 575c60d4 dropped two checks that 242a8eda had just added to `SpoiltCopyTest`. Put back, both fail, and neither for a fault of the product:

- With the drained node stopped as soon as its files had gone, `verify` says that it can't reach that node.
- A repair's copy that is spoilt on the device alone is not found within 30 s, since only `verify` and the daily scrub look there. With `verify` run, four such copies in a row were all replaced, and every code read meanwhile was right.

33961979 lets the trial of forks accept one refusal of `resume`: of a code that the fork has outgrown, which the product is right to refuse. Another client must confirm the size, and a higher code must then be taken.

The search for repeated code found no logic worth sharing: its longest pairs are records' fields, options and methods that only delegate.

## The last timings of 0.5.0

Each table is from one fresh machine with 32 threads of an EPYC of family 25, which ran nothing else. Every answer was checked. Figures are in the order run.

### Small loads beside a backfill

One run had a p99 of 2.05 s, which looked like a regression. In turns with 0.4.0 it is none. This is `bin/bench small-loads --loads 200 --dictionary 100000000 --load-arg=--memory=8g`, and 0.5.0 also needs `--load-arg=--max-new=300000000`.

| Build | Alone: p50, ms | p99 | Beside: p50 | p99 | Worst | The backfill's seconds |
|---|---|---|---|---|---|---|
| c2d82069 (0.4.0) | 50, 49, 45 | 84, 88, 70 | 129, 91, 89 | 2,319, 1,103, 956 | 3,628, 1,374, 1,100 | 47.1, 28.5, 28.4 |
| 76680ac4 | 49, 47, 39 | 81, 77, 67 | 96, 68, 68 | 1,114, 994, 941 | 1,276, 1,090, 963 | 26.9, 16.6, 17.8 |

The host kept the cores waiting for 343 and 148 s in the first pair, and under 50 in the others. The slowest load spent 76 to 91% of its time in its commit. [Later builds](overlap.md), on another such machine, had p99s of up to 1.7 s.

### The hour with `--local`

`bin/bench hourly --build-with-codes --duckdb --plan UUID --rest 5 --hours 4 --load-arg=--local`, at 76680ac4. It is 1.5 times as fast as DuckDB, and 2.0 by core-seconds.

| | The first load: seconds; core-seconds | Hours: seconds | Core-seconds |
|---|---|---|---|
| Permacode | 45.0; 395. `dd` took 16 s | 3.29, 2.89, 2.95, 3.00 | 58, 47, 51, 52 |
| DuckDB | 10.2; 216 | 4.28, 4.50, 4.42, 5.01 | 100, 105, 105, 119 |

### A tenth, decode, export and small files

At 51e9cea0, which is 76680ac4 with the change of 0b90b30f. The first row is `hourly --scale 0.1 --duckdb --plan UUID --hours 8`. The rest are `inputs --scale 0.1 --rest 0 --runs 5`, against DuckDB's better plan, or `UUID` alone for the small files.

| Work | Seconds | DuckDB's | Core-seconds | By their medians | `dd`'s seconds |
|---|---|---|---|---|---|
| A tenth of the hour | 0.66, 0.49, 0.52, 0.49, 0.48, 0.43, 0.46, 0.41 | 0.81, 0.78, 0.73, 0.83, 0.84, 0.82, 0.83, 0.84 | 10.8, 6.9, 7.7, 6.5, 6.9, 6.6, 6.1, 5.7 | 1.78 | |
| The same, with no rests | 0.65, 0.45, 0.55, 0.41, 0.38 | 0.82, 0.71, 0.72, 0.76, 0.73 | 9.8, 5.9, 9.3, 5.4, 5.3 | 1.89 | |
| `decode` | 0.85, 0.34, 0.35, 0.35, 0.30 | 0.51, 0.55, 0.58, 0.55, 0.59 | 15.6, 3.9, 3.8, 3.8, 3.4 | 2.12 | 0.13 to 0.16 |
| `export` | 0.76, 0.71, 0.71, 0.75, 0.74 | 1.05, 1.16, 1.14, 1.13, 1.09 | 14.8, 10.7, 10.3, 10.8, 10.1 | 1.25 | 0.51 to 0.68 |
| Integers: an hour | 0.65, 0.43, 0.40, 0.46, 0.36 | 0.83, 0.87, 0.88, 0.94, 0.97 | 11.2, 5.8, 5.5, 6.8, 5.6 | 1.83 | |
| Their `decode` | 0.86, 0.33, 0.30, 0.33, 0.30 | 0.43, 0.47, 0.45, 0.49, 0.44 | 16.5, 4.4, 3.8, 3.5, 3.4 | 1.99 | 0.05 to 0.07 |
| Their `export` | 0.53, 0.47, 0.42, 0.43, 0.44 | 0.58, 0.62, 0.50, 0.51, 0.57 | 10.2, 7.1, 7.1, 7.5, 6.8 | 1.14 | 0.23 to 0.32 |
| 20,000 files | 3.26, 2.16, 1.93, 1.89, 1.92 | 1.87, 1.70, 1.65, 1.68, 1.65 | 36.6, 14.7, 13.3, 12.3, 12.0 | 1.37 | |

A tenth was 2.6 times as fast as DuckDB on a busy host, and is 1.7 on this quiet one. Our time is the same, and DuckDB's fell from 1.18 s to 0.82.
An export of UUIDs is near the disk's limit: `dd` takes four fifths of its time, and DuckDB flushes nothing. A warm worker still loses to DuckDB on 20,000 files.

### The standard hour

c2d82069 (0.4.0) ran `bin/bench hourly --build-with-codes`, in turns with 2c9dd952 (0.5.0), which added `--duckdb --plan UUID --rest 5 --hours 8`. So only 0.5.0 rested before its loads. Core-seconds are counted until the nodes are idle.

| Turn | The first load: seconds; core-seconds | Hours: seconds | Core-seconds |
|---|---|---|---|
| 1: 0.4.0 | 59.9; 740 | 6.09, 4.49, 4.22 | 97.5, 92.0, 79.4 |
| 1: 0.5.0 | 33.6; 293 | 1.63, 1.38, 1.28, 1.28, 1.27, 1.28, 1.39, 1.26 | 41.8, 34.2, 32.2, 33.3, 34.4, 31.5, 35.2, 31.9 |
| 1: DuckDB | 13.3; 269 | 4.32, 4.35, 5.31, 5.53, 4.99, 5.60, 5.29, 5.76 | 102, 102, 121, 124, 116, 127, 127, 134 |
| 2: 0.4.0 | 38.1; 434 | 4.37, 7.13, 3.60 | 79.4, 82.4, 74.1 |
| 2: 0.5.0 | 33.5; 292 | 1.67, 1.44, 1.43, 1.40, 1.45, 1.48, 1.49, 1.42 | 43.1, 35.3, 35.8, 35.8, 38.4, 39.8, 39.6, 36.9 |
| 2: DuckDB | 8.69; 207 | 4.87, 4.92, 4.75, 5.76, 4.96, 4.93, 5.50, 5.86 | 109, 110, 110, 112, 114, 115, 123, 137 |
| 3: 0.4.0 | 43.8; 441 | 4.33, 4.07, 3.85 | 87.9, 83.8, 78.1 |
| 3: 0.5.0 | 37.0; 313 | 1.59, 1.30, 1.33, 1.35, 1.42, 1.40, 1.41, 1.38 | 42.5, 33.3, 32.4, 36.0, 38.1, 37.1, 37.9, 33.4 |
| 3: DuckDB | 9.31; 214 | 4.53, 4.55, 4.52, 4.74, 5.84, 4.88, 5.01, 5.48 | 106, 103, 106, 110, 123, 114, 117, 122 |

| Medians of all turns | Seconds | Core-seconds | Theirs over 0.5.0's |
|---|---|---|---|
| 0.5.0 | 1.40 | 35.8 | |
| DuckDB | 4.97 | 114 | 3.6; 3.2. The goal of 5 is missed |
| 0.5.0's first three hours | 1.43 | 35.3 | |
| 0.4.0's three | 4.33 | 82.4 | 3.0; 2.3 |

Turn by turn, 0.5.0 was 4.13, 3.42 and 3.46 times as fast as DuckDB. With all work between hours, its means were 36.6, 40.7 and 38.8 core-seconds. `dd` of the first load's bytes took 16.6, 17.7 and 5.3 s.

### The store's own time

`bin/bench s3 --hours 4` followed the third turn at once, on its dictionary of 500 million, with restarted nodes and MinIO on the same disk.

| | Seconds | Core-seconds |
|---|---|---|
| Local | 3.64, 4.12, 1.41, 1.35 | 97, 40, 41, 39 |
| From and to MinIO | 2.59, 2.19, 5.31, 5.48 | 59, 48, 47, 47 |
| curl, for those bytes | 0.34, 0.36, 0.35, 0.97 | |

The store's own time does not explain the miss of 1.3 times: the best hour on MinIO took 0.84 s more than the best local one, and curl needs 0.35.
Three hours took over 4 s with the usual core-seconds. They presumably waited for the disk, but their phases were not kept. `columns` was not run again.

### Overlapping hours

`bin/bench overlap --scale 0.3`, in turns, before and after large loads began to [wait for the worker](overlap.md#waiting-for-the-worker).

| Eight hours | At once: seconds | Core-seconds | In a row: seconds | Core-seconds |
|---|---|---|---|---|
| dff4ba1c | 9.24, 7.24, 8.24 | 207, 153, 167 | 5.12, 4.47, 4.80 | 99, 85, 88 |
| 86a8d3a1 (0.5.0) | 6.62, 6.51, 6.94 | 101, 102, 105 | 4.79, 4.41, 4.73 | 87, 81, 85 |

Waiting saves a fifth of the time and two fifths of the work. The second load ends after 1.2 to 1.3 s, against 4.0 to 5.9.
At once is still slower than in a row. The first three loads end 0.6 to 0.7 s apart, and the rest 0.8 to 1.3. The cause was not traced.

## The checks of 0.7.0

The product's code last changed at c3545e1b. All of these ran on one crowded machine of 32 cores. Testers and readers were models that had written none of the code.

| Check | Code | Result |
|---|---|---|
| Seven testers, on tables, standbys, streams, upgrades, SQL, the fence and the newest fixes | a83029d4 to 9f43c5e1 | Their wrong answers are fixed, each with a page in [bugs/](bugs/) or in [iceberg.md](iceberg.md#catching-up). No tester has seen the fixes for Spark, Trino, Flink, leases or imports. |
| Clusters and outputs of formats 1 to 5, with kills during the first start | a83029d4 | All opened whole. |
| [The earlier bugs' scripts](bugs/scripts-with-changed-steps.md) | db0ae8ea | 516 of 517 runs pass, and the other is a stated limit. |
| An independent record of clients, judged against the promises: six runs, with 75 faults and 69,089 calls | db0ae8ea, 310fc4cb | Restored disks decoded erased values for 3 s, which is fixed. All else held. |
| The same once more, with five voters and a witness in MinIO | Final | Every answer was right, and that fault's script passes. "Latest" was refused for 51 s: see below. |
| `bin/faults`, 33 of its 46 trials | Final | See below. |
| Twelve more of its trials | c9faad42, e1f5ff83 | All pass. `spellings` did not run. |
| 1,000 fresh seeds, from 7700001 | Final | All pass. |
| `demo` and the README's example, in a fresh clone and in the archive | Final | Both work. |

**The refused "latest".** The lead changed just as the witness was cut off, probably after a pause of 389 ms. A new leader gives no "latest" until the witness has vouched for its catalog, even if every voter answers.
Pinned decodes went on. The promise had left that case out, and now states it. The run stands as a breach.

**The suite.** In a fresh clone of ee996557 it took 23:20, beside other checks, with 5,857 passes and two failures. A planted bug in the leases was not caught, since its test's one schedule did not reach the lease. Of 16 schedules 9 catch it, and all pass without it, so the test now has a second.
In `VersionsTest`, `verify` found that a node refused connections. Its log was not kept, and the cause is not known. A tester had also seen a node vanish once, with no line in its log.

**The trials.** None lost or changed a confirmed code, but seven failed:

| Trials | Why |
|---|---|
| `five`, `large`, `each-relay`, `zones-of-one` | A cold start's [`resume --nothing-lost` was refused needlessly](bugs/resume-overlooks-the-logs-tail.md), which ended each early. In all four the version had been in flight at the freeze, and surviving logs had it. In `each-relay`, two survivors had even saved its commit. |
| `zones-of-two`, `joined-loads` | WHOLE found a version that nobody had sent, which added no string. In the first, the record suggests that a call was retried at another joiner, and that its abandoned try committed later, as the manual allows. `LoadRules` assumes that an answered call is in no later version. It should accept one that adds none of that call's strings, and is not yet changed. The second was not traced. |
| `three-a` | It was stopped after 25 minutes, before its record was judged. |

## The last timings of 0.7.0

Each section is from one fresh machine with 32 threads of an EPYC, which ran nothing else. 0.6.0 is f77c00bd, and the two releases took turns. Every answer was checked, and figures are in the order run.

### The hour against 0.6.0

This is `bin/bench hourly --build-with-codes --hours 6`, with a83029d4 as 0.7.0.

| Turn | The first load: seconds; core-seconds | Hours: seconds | Core-seconds |
|---|---|---|---|
| 1: 0.6.0 | 35.4; 568 | 1.94, 4.75, 1.50, 1.29, 1.34, 1.34 | 46.0, 32.7, 35.1, 34.2, 36.1, 35.5 |
| 1: 0.7.0 | 31.2; 280 | 1.79, 1.27, 1.24, 1.25, 3.71, 1.30 | 47.4, 30.9, 30.8, 31.5, 34.0, 38.1 |
| 2: 0.6.0 | 29.5; 283 | 1.59, 1.31, 1.33, 2.62, 1.25, 1.25 | 40.8, 32.1, 33.9, 33.1, 31.4, 32.3 |
| 2: 0.7.0 | 35.3; 275 | 1.56, 1.30, 2.41, 1.32, 1.26, 1.25 | 39.7, 31.2, 32.7, 36.1, 32.0, 33.4 |
| 3: 0.6.0 | 30.6; 265 | 4.33, 3.01, 1.21, 1.28, 1.23, 2.92 | 39.5, 30.7, 30.0, 33.1, 33.0, 33.1 |
| 3: 0.7.0 | 33.0; 297 | 1.81, 1.58, 1.50, 3.25, 1.37, 1.34 | 46.2, 36.1, 35.0, 35.0, 34.6, 37.1 |
| 0.7.0, with `--duckdb --plan UUID --rest 5 --hours 8` | 27.3; 325. `dd` took 5.7 s | 1.52, 1.34, 1.29, 1.47, 1.33, 1.37, 1.42, 1.35 | 39.7, 34.2, 31.1, 37.5, 33.8, 34.2, 36.5, 33.2 |
| DuckDB, in that run | 9.83; 217 | 4.09, 4.34, 4.85, 5.46, 5.61, 5.41, 5.43, 5.97 | 96, 99, 108, 121, 128, 124, 129, 138 |

**The hour on one machine is no quicker than 0.6.0's:** 1.36 s against 1.34. The ratio to DuckDB rose from 3.6 to 4.0 mostly because DuckDB took 5.42 s here, and 4.97 beside 0.5.0. DuckDB ran only once.
The hours of 2.4 to 4.8 s took the usual core-seconds, and none came in the run that rested. The first load of the first turn was the first work of a fresh machine.

### The frozen code against the baseline

[The baseline](baseline.md), d92ba93, ran its own `bin/bench hourly --hours 3` at full size. 0.7.0 is 00dddba9, with `--build-with-codes --hours 6`. So only 0.7.0's first load writes codes.

| Turn | The first load: seconds; core-seconds | Hours: seconds | Core-seconds | The host kept the cores waiting, s |
|---|---|---|---|---|
| 1: baseline | 56.6; 833 | 4.75, 4.45, 4.96 | 107, 103, 116 | 75 |
| 1: 0.7.0 | 32.6; 291 | 4.51, 1.28, 1.31, 1.26, 2.63, 1.77 | 40.8, 32.6, 32.4, 32.0, 34.2, 34.0 | 7 |
| 2: baseline | 38.3; 481 | 4.77, 4.63, 5.21 | 112, 105, 104 | 6 |
| 2: 0.7.0 | 26.3; 302 | 5.03, 1.70, 1.53, 1.75, 2.10, 1.63 | 46.0, 35.5, 33.1, 35.1, 37.9, 36.8 | 189 |
| 3: baseline | 48.5; 470 | 6.20, 6.64, 6.66 | 130, 137, 132 | 435 |
| 3: 0.7.0 | 31.5; 301 | 4.26, 4.12, 1.26, 1.26, 1.26, 3.23 | 41.7, 31.2, 31.6, 33.7, 31.4, 31.6 | 199 |

By the medians of the first three hours, 0.7.0 is 2.9 times as fast, and 3.4 by core-seconds. The baseline has no worker, so it starts a writer for each hour.
The six hours of over 2.5 s lost their time in the two phases that flush. Writing took 1.3 to 2.1 s against the usual 0.14, and in four of them the commit took 1.2 to 1.3 s against 0.03.

All three first hours were slow, where a83029d4's had taken 1.6 to 1.8 s, which looked like a regression from the last fixes. In turns on a third machine it is none: both builds have such hours, with the same phases. This is `--hours 2`.

| Build | The first loads, in seconds | Hours |
|---|---|---|
| a83029d4 | 40.9; 30.6; 47.2 | 4.38, 1.91; 4.73, 4.52; 1.65, 1.39 |
| 00dddba9 | 32.1; 37.3; 34.8 | 1.80, 1.44; 1.82, 1.66; 4.68, 1.55 |

### The other paths

With a83029d4. Three turns were planned, but the two kept dictionaries filled the disk during 0.7.0's second `reads`. That run and both third turns failed with "the disk is full", and gave no figures. So the second turn's `--local` ran on a nearly full disk.
The first four rows are `inputs --scale 0.1 --rest 0 --small-files 20000`, and DuckDB's are its better plan's medians beside 0.7.0. The others restarted a kept cluster, which grew from 300 million strings to 575.

| Work | 0.6.0: two turns | 0.7.0: two turns | DuckDB |
|---|---|---|---|
| A tenth, in seconds | 0.60, 0.43, 0.43; 0.70, 0.43, 0.43 | 0.56, 0.43, 0.42; 0.50, 0.38, 0.40 | 0.70 |
| 20,000 files | 2.96, 2.34, 2.31; 3.31, 2.27, 2.14 | 3.22, 2.47, 2.16; 2.99, 2.42, 2.37 | 1.69 |
| `decode` | 0.78, 0.40, 0.38; 0.80, 0.37, 0.42 | 0.87, 0.37, 0.39; 0.91, 0.45, 0.39 | 0.56 |
| `export` | 0.73, 0.61, 0.66; 0.75, 0.71, 0.67 | 0.74, 0.68, 0.65; 0.75, 0.77, 0.72 | 0.98 |
| `hourly --load-arg=--local` | 4.34, 3.00, 2.83, 2.75; 4.37, 2.90, 2.86, 4.99 | 5.03, 3.01, 2.79, 2.98; 4.57, 3.40, 3.50, 6.15 | |
| `reads --seconds 3`: the p99 during three loads, in ms | 26; 28 | 33 | |
| Its encode and decode, in million keys a second | 7.3 and 13.4; 3.4 and 10.7 | 8.0 and 17.0 | |

The last row is of 3 s on nodes that had only just started, so the manual keeps its older figure for warm ones.

### Where the missed goals' time goes

These are the commands' own phases. No profile was taken.

| Work | Goal | Where the time goes |
|---|---|---|
| The hour: 1.36 s | 1.08 | Joining and staging take 0.65 s, reading 0.36, writing 0.15 and fetching codes 0.07. The phases don't overlap, and 34 core-seconds are 1.07 s of all 32 cores even if they did |
| The first load: 27.3 s | 6.6 | Its commit takes 16.5 s, and begins only after 7.8 s of reading and joining. The codes and the output take 2.3 s more. [The disk is quick only in bursts](first-load.md), so `dd` has taken from 5 to 18 s for those bytes |
| `--local`: 3.0 s in its first turn | 2.7 | 0.6 s lie outside the phases, in starting and ending the process. Preparing takes 0.52 s against a warm worker's 0.03, and reading 0.72 against 0.36. The command uses 33 core-seconds, which is twice a warm worker's |
| A tenth: 0.43 s | 0.23 | The cores are busy for 0.16 s, with 5 core-seconds. Joining takes 0.13 s and reading 0.10, and four short phases and the command's start take 0.02 to 0.07 each |
| 20,000 files: 2.45 s | 0.84 | Writing the 20,000 outputs takes 1.3 s and preparing 0.5. Each of these is mostly [the file system's serial work](other-inputs.md#what-stops-the-rest), and the warm load uses only 6 cores |
| `decode`: 0.42 s | 0.28 | A worker's first takes 16 core-seconds against 4.3 later. A warm one uses 11 cores, and `dd` takes 0.1 s for its output, which DuckDB doesn't flush |
| `export`: 0.73 s | 0.49 | `dd` of its output alone takes 0.45 to 0.55 s, and DuckDB flushes nothing |
| Pinned reads during a load: 33 ms | 15 | Waking the callers' threads accounts for 4 ms. The rest was not traced here. The load takes most of the same cores, and [a trial with a low-priority worker](read-path.md#priorities-again-for-loads-alone) had 13 to 23 ms |

### The aged hour after a restart

On busy cores, [that hour had taken 3.1 s against 0.6.0's 2.1](dense-machines.md#the-aged-hours), and `Warming`'s checks of the runs found on the disk were suspected. So a trial build without that one call ran after each turn of a83029d4.
This is `bin/aged-hour --cache 0 --node-cache 3072 --nodes 8 --shrink 64 --writers 8 --hours 2 --kinds usual,restarted`, three times.

| Build | Usual hours, in seconds | After a restart | Its median | Its search and staging | MB read by the median node, at full size |
|---|---|---|---|---|---|
| 0.6.0 | 1.4, 1.4; 1.9, 2.0; 1.5, 1.5 | 1.4, 1.7; 2.2, 2.2; 1.6, 1.5 | 1.65 | 0.3 to 0.5 | 2 to 59 |
| 0.7.0 | 1.4, 1.5; 1.7, 1.5; 1.4, 1.3 | 1.9, 2.4; 2.1, 2.0; 2.2, 2.0 | 2.05 | 0.3 to 0.9 | 79 to 100 |
| Without the checks | | 2.4, 2.5; 2.0, 1.8; 2.0, 1.7 | 2.0 | 0.4 to 0.6 | 3 to 21 |

The host kept the cores waiting for over 130 s in 0.6.0's second turn and in 0.7.0's first two, and for under 14 s in the others. So the third turns compare best.
There 0.7.0 loses 0.55 s, and the trial 0.3. The checks thus cause the added reads, and about half of the loss at most.
The rest is not explained. In that turn the cold writers used 11.3 to 12.2 core-seconds against 9.8 to 10.1, with or without the checks.
The hour is 1.4 times a usual one, against a goal of 1.5, so the checks stay: without them, searches must make the same checks.

### The stream

`bin/bench streams` doesn't exist in 0.6.0, so one small program drove both releases through their own clients. It has 100 clients in one process, with calls of 50 rows at 23,000 rows a second, on two million strings in 256 shards.
There is no TLS, and each request to the witness takes 20 ms. It checks that ids and codes are one to one, and that the new codes are dense. 0.7.0 is f9c01c1c.

| Three turns | 0.6.0 | 0.7.0 |
|---|---|---|
| The first 20 s: p99, in ms | 15,750; 15,951; 16,270 | 400; 393; 1,444 |
| The next 20 s: p50 | 7,974; 7,954; 8,227 | 202; 204; 231 |
| Their p99 | 14,277; 15,084; 15,263 | 312; 315; 397 |
| Their rows a second | 6,927; 6,084; 5,875 | 22,833; 22,816; 22,823 |
| The nodes' cores | 8.3; 8.4; 8.4 | 1.2; 1.2; 1.7 |
| Lone loads of 1,000 rows, for 5 s: p50 | 99; 99; 101 | 85; 85; 115 |
| Their worst | 114; 109; 148 | 135; 135; 147 |

0.6.0 falls ever further behind, so its waits only tell how long the run was. In 0.7.0's third turn the host kept the cores waiting for 1,371 s in 270, against 7 and 65 s in the others.

Each turn of 0.7.0 then ran `bin/bench streams --tls --scale 0.001 --dictionary 3000000 --node-memory 2g --create-arg=--shards=256 --witness-delay 20` on eight cores, for [the manual](../docs/streams.md#speed). Earlier builds had p99s of 385, 409 and 447 ms.
With the third node frozen, the worst calls took 2,135, 2,175 and 2,218 ms, where an earlier build's one idle run had 1,480. Since e6e341ca, "latest" waits for every voter or for the witness. That this is the cause was not shown.

### The loss of a zone

`bin/faults time` ran at f9c01c1c beside those streams, as four clusters on six cores each. No record had a violation. The earlier column is of three runs before e6e341ca and fd1907e8 changed the gate, on another machine.

| Failure | Earlier | Three runs |
|---|---|---|
| The leader's zone loses power: the gap, in seconds | 1.6 to 1.8 | 1.61, 1.68, 1.35 |
| With six nodes | 1.3 to 2.1 | 1.93, 2.03, 2.05 |
| **Another voter then restarts** | 3.6 to 4.2 | **6.19,** 4.26, **5.74** |
| With six nodes | 3.2 to 4.6 | 3.86, 4.39, 4.86 |
| A new volume, while another restarts | 3.2 to 3.5 | 3.41, 3.09, 4.66 |
| With six nodes | 1.3 to 1.8 | 1.47, 1.80, 2.78 |
| The leader's zone can't reach the witness | 5.8 to 6.5 | 7.05, 5.80, 6.03 |
| A witness of 200 ms: a load | 0.26 to 0.29 | 0.27, 0.30, 0.32 |
| New addresses | 5.6 to 6.7 | 6.52, 7.85, 10.21 |
| Of that, after their start | 3.0 to 3.2 | 2.85, 4.20, 6.47 |
| A cut link: the median load against the calm's | 0.80 to 1.19 | 0.83 to 1.01, 0.78 to 1.05, 0.53 to 1.20 |
| A lossy zone | 0.88 to 1.25 | 0.94, 0.94, 0.67 |
| A far zone | 0.82 to 1.04 | 0.83, 0.90, 1.18 |

The third run met the busy host. But the gap of 6.19 s came in the quietest run, and misses the goal of 5. It was not traced.
