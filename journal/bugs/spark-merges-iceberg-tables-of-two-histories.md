# Spark's bitmap functions never saw the mark of an Iceberg table

**Found by:** an independent tester (a model).

**How it showed:** Over tables that the command had written, two histories' bitmaps gave 5 users for 4, two dictionaries' codes gave 3 for 5 and a cell with no tag, and Spark's own `bitmap_count` gave 75 for 3. Nothing failed. The same data in folders of Parquet was refused.

**Cause:** A table's mark is read from its planned scan, and `MergedSets` runs one step before Spark plans scans. Only the rule for writes planned them itself. Lookups and loads trace a finished plan, so they saw the mark.
A second gap lay behind that one. A table showed no mark at all once it had one file that the mark didn't cover, so one foreign row would have turned every check off. A folder keeps the marks of its other files.

**Fix:** `MergedSets` plans the scans of a query that has a call, and that plan is the one that runs. A scan now reports the table's mark with the kinds of file that it reads:

| Files | In a merge |
|---|---|
| All covered | The mark is checked, and gives the tag. |
| Some foreign, beside any marked cells | Refused without `assumeSame`, as in a folder. |
| Any of a history that the table has left | Refused without `assumeSame`. Their own mark is not at hand. |
| All foreign, as after a compaction | They pass, but the table's mark still refuses another dictionary or history. |

**Options:** Tracing a planned copy and running the original would plan each scan twice, and might read other files. Planning with `V2ScanRelationPushDown` alone would skip Spark's earlier step for `UPDATE` and `MERGE`, which has them read whole files, so both steps are run. That came from knowing Spark's order of rules, and was not seen to fail.

**Test:** `TableChecks.theBitmapFunctionsGoByTheMarkOfATableOfTheCommands`.
