# Spark never reopened a dictionary

**Found by:** an independent tester (a model).

**How it showed:** After a rename, or a drop and a restore, every call on a dictionary that was opened afresh failed until the JVM ended.

**Cause:** Each process kept its clients by identity, which both of those keep.

**Fix:** It keeps them by id and name.

**Test:** `NameChecks.itOpensUnderItsNewName`.

**Cost:** None.
