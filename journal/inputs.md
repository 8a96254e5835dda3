# Which files are input: tables, hidden things and patterns

**Problem.** 0.6.0 gave short or stale counts with exit status 0 in a dozen ways, found by testers (models). Each earlier fix had been one more name on a list, or one more check in one of three places. They are now five rules.

## A table's files are never read

0.6.0 refused a table's folder, and advised naming its current files. With deletion vectors or delete files, a current file still holds deleted rows: 1,000 users were counted of 600.

| Option | |
|---|---|
| Read each log, and take named files that have no deletions | A reader of six formats of log, only to say no. DuckLake's is in a database. |
| Keep the advice for tables with no deletions, such as Databricks' markers | A named file may still have been replaced, and nothing here can tell. |
| **Refuse every file, however it is reached** (chosen) | It takes away a way that sometimes worked. The message names Spark, or an export. |

`TableSigns` is the one list. The command had two and Spark shared the shorter, which knew no Iceberg. Since the command reads nothing below a log, its code for withdrawing marks that a table had lent is gone.

The check is made for each real name of each file, so a link can't lead round it. Signs in a file's name or footer don't count against our own outputs: 0.6.0 gave those their inputs' names, and kept Hudi's keys.

Left out: Paimon's `data-UUID-N.parquet`, which is also a usual template for pyarrow, and Hudi's `_hoodie_*` columns, which a sound export keeps. A file whose log is elsewhere, and which has no sign, still passes.

## Only what is known to be no data is passed over

A hidden file used to count as data only if it had a known ending, so Beam's staged shards, which have none, were passed over. Now the list is of what is *not* data, and a name that nobody thought of stops the command.
The list gained what a project's folder usually has, such as `.gitignore`. It has no entry for Hadoop 1's `_logs`, which takes `--hidden skip`.

The rule has a hole: Beam's Python SDK stages in a folder that is not hidden. That one is known by its name.

A `_SUCCESS` vouches only for files that are no newer. S3's objects had all been given the time 0, because a listing has milliseconds where a `HEAD` has seconds, and statuses are compared. Now a status has its time, and its ETag alone
decides whether it is equal. A second listing, only for times, was the other option. A `_SUCCESS` that is older than some files, with no `_temporary` or failure's flag, is not refused: copies and late files look just so.

## Patterns

The expansion moved from the S3 store to `Glob`, which works on any store, and keeps the signs that it saw in each folder. `GlobCheck` judges those, and `Outputs` takes a folder with no match as touched.
That replaced three checks of the pattern's own, for staged files, copies under way and failed runs, each of which knew only some signs.

"As if it were named" is wrong in one place. A table's `_temporary` refuses the table's folder, but `'t/hour=[67]/*'` must run while hour 8 is being written. So a staging folder above partitions stops a pattern
only if it has a file that the pattern could match, or one that shows no partition.

`Globs`, the guess at a shell's pattern, is as it was, less its guess at tables.

### Six faults in the first version

A tester (a model) found that "as if it were named" was a second set of checks, which knew less than the first. Five faults gave short counts.

| Where patterns went their own way | Now |
|---|---|
| Only matches were searched, so a failed job's empty folder was never judged | A folder with nothing to choose from goes through `Search` and the readers' own check of codes. |
| A lost partition was one whose folder had gone, where a named output asks for its log | Both call `Outputs.checkFoldersBelow`. |
| A staging folder above partitions passed unless it showed a matching file | It gets the named folder's check unless it shows other partitions. Each job must show its own. Jobs above are asked about at every folder, so a link in mid-pattern is covered. |
| A wildcard never matched a dot, as in a shell | It does, and `--hidden` alone decides. |
| A link that leads nowhere was no folder, so it was passed over | It is a match, and fails as a PATH does. |
| With `--own-files`, the command expanded a pattern above the roots on its own disks | Workers expand every pattern, and refuse one that starts above a root, as they would that folder. |
| A note had only the pattern's digest, which no folder leads to | It has the digest of the pattern's first folder too. That alone would let a narrower pattern pass as a retry. |

Two options were rejected without a trial. Searching every folder with no match would list a year of bitmaps for `'bits/*/7.roaring'`, and would wait for the next hour's job.
Matching a pattern against the workers' roots fails where a root is reached by a link, since only real names are listed.

## Columns

| Case | Choice |
|---|---|
| A `uint16` stored with its sign extended | Read at its width, as pyarrow does. pyarrow drops any high bits; we refuse those that are neither zeros nor the sign, since that would merge ids. |
| A `VARIANT` | Refused. Reading it means decoding the variant's own format for the rows that were not shredded. Its shape tells too, for writers that give it no logical type. |
| A pandas period, a duration, or Spark's interval | Refused. So is any Arrow extension on integers. |
| `campaign=NULL` | Left as text, since Spark writes the string so. A load refuses it among the other null markers. |
| An encoding that the library doesn't know | `LosslessProtocol` shows the library a stand-in, and writes the original back. Dropping it from the list is simpler, but readers use that list to decide that a chunk is all in its dictionary. |

## Field ids

| Option | |
|---|---|
| The file's highest id, plus one (0.6.0) | After `ADD COLUMN`, 2,000 users counted as 1,003. |
| 1,000,001 and up, in the order of the run's columns | Two runs with `--also` in another order swap their ids, and a second load of an output meets the first's. |
| 1,000,000 plus the source column's id | A partition's column has none. |
| **A checksum of the name, from 2^30** (chosen) | It needs nothing but the name. Two names agree once in 537 million, and that is refused. Protocol Buffers' field numbers, which become ids, end below 2^29. |

A file with no ids still gets none. With `--codes-only` the input decides too, so that a table's files agree whatever their layout.

## Cost

Milliseconds to find 20,000 files on a disk, on four cores of a busy machine, in turns with 0.6.0. Each is the mean of three to six processes, with the worst in brackets.

| | 0.6.0, first time | Now | 0.6.0, best of eight | Now |
|---|---|---|---|---|
| One folder | 683 (755) | 687 (718) | 204 (244) | 231 (253) |
| 2,000 partitions | 1,019 (1,047) | 994 (1,020) | 372 (419) | 382 (413) |
| A shell's glob of one folder | 1,288 (1,321) | 1,183 (1,244) | 609 (661) | 525 (576) |
| A shell's glob of the partitions | 1,500 (1,620) | 1,634 (1,720) | 743 (784) | 794 (873) |

The last two rows are from before two savings. At first one folder took 9% longer: each file's folder was looked up again, and each name was held against every sign. A quoted pattern costs about what the shell's glob does.
