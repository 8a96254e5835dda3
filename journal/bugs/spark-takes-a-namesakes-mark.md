# Spark took a namesake's mark

**Found by:** an independent tester (a model).

**How it showed:** With `spark.sql.caseSensitive`, a file had `id_code` and `ID_code` from two dictionaries. Both took the last one's mark, and so one decoded to other people.

**Cause:** `Footers` matched names in any case.

**Fix:** It matches exactly where the file has the name in several cases.

**Test:** `FooterChecks.aColumnDoesNotTakeTheMarkOfOneThatDiffersOnlyInCase`.

**Cost:** None.
