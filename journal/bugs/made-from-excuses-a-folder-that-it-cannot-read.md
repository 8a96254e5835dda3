# `--made-from` excused a folder whose name it could not read

- **Found by:** An independent tester (a model).
- **Showed as:** With rows in `dt=2026-09-01/hour=07` and their table in `hour=2026-09-01T07:00`, `count --require hour=2026-09-01T07:00 --made-from` missed a late `--append`, and was too low.
- **Cause:** `07` is no time, so it had no place in the range, and "no place" was taken for "outside".
- **Fix:** A folder is excused only if the range can read its name, and that lies wholly outside.
- **Test:** `BitmapTablesTest.onlyAFolderThatIsPlainlyOutsideTheRangeNeedsNoTable`, and the tester's script, which failed before.
- **Cost:** Where rows and tables spell a column differently, every folder of rows is checked.
