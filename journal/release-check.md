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
