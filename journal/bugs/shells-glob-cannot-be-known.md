# A shell's glob can't always be known from its matches

**Found by** independent testers (models). This is what is left of [three](pattern-with-one-match-skips-a-failed-hour.md) [other](glob-misses-restated-hour-in-shared-folder.md) [bugs](respelled-text-groups-split.md).

**How it shows.** A count lacks a failed or restated hour, or a group in another spelling. In the last two rows, a sound read is refused instead.

**No fix.** The shell expands the pattern, so each pair gives the same arguments over the same files. With a [quoted pattern](../inputs.md#patterns) the command has it, on a disk or in S3, and is exact.

| The glob | The good use | It is |
|---|---|---|
| `*/all.roaring`, where `mon` has one, and `tue` has failed or spells it `All` | `clicks/all.roaring`, typed beside the unrelated `views` | Taken |
| `hour=*/*.csv`, where Spark's files for hour 7 are all in `_temporary` | Hour 6's files, read while hour 7 is written | Taken |
| `*-ads.csv`, where `7-ads.csv` lies beside `8-ads.r2.csv` | `7-ads.csv`, typed | Taken |
| `01-??-??.csv`, where every file after the first day's is restated | `01-01-*` | [Refused](one-days-glob-is-refused-for-another-days-revision.md) |
| `*-ads.csv` in the same folder | `01-01-*`, where the names end in `-ads.csv` | Refused |

**Test.** `OutputPatternsTest`, which pins what a pattern and a shell's glob each see, and `RevisionsTest.aGlobMissesADayWhoseFilesAreAllRestated`.
