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

**Not run:** nodes off loopback or under systemd, `give-up`, curl with TLS, and the old pages' examples for installing, building, Java, Python and Spark.
