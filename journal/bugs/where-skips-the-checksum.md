# `--where` left out a file unchecked

**Found by:** an independent tester (a model).

**How it showed:** A copy kept an hour's older file, of the same name and size. `count` refused it, but `count --where` gave 1 for 2.

**Cause:** Whether the question needed a file was decided from its unchecked bytes.

**Fix:** Every file is held against its checksum first, unless its folders' names rule it out of every set.

**Test:** `BitmapTablesTest.onlyAFoldersNameExcusesAFileFromItsChecksum`.

**Cost:** A condition on a table's own column no longer saves reading files. It was not timed.
