# Bitmaps by a struct's field lost their groups

- **Found by:** An independent tester (a model).
- **Showed as:** `bitmap --by geo.country` into an Iceberg table exited with 0, and `geo_country` was null in every row.
- **Cause:** The table's field was `geo_country`, and the file's column `geo.country`. The writer looked the field id up by name, found none, and wrote none.
- **Fix:** The writer takes the table's names. No file is listed unless its footer has each new column's id. Files of 0.7.0 still have the groups' names, so `count` reads them by position, and the next `bitmap` copies them with a mended footer, which needs no events. See [the design](../tables-agree-with-their-metadata.md).
- **Test:** `TableFieldsTest.bitmapsByAStructsFieldHaveTheirGroups` and `groupsThatAnEarlierReleaseWroteWithNoIdAreCountedAndMended`.
- **Cost:** The first run on such a table copies its files once. If another program has compacted them, the nulls are real, and only the source can mend them.
