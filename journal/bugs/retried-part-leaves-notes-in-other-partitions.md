# A retried part left notes in other partitions

**Found by** an independent tester (a model).

**How it showed.** The retry exited with 0, and readers refused the hour for good.

**Cause.** Only a run that took DIR visited the folders that it had no file for.

**Fix.** A run visits every folder that has notes of the runs that it ends, and deletes DIR's last.

**Test.** `NotesTest.aPartsRetryEndsItsNotesInAnotherPartsPartition`.

**Cost.** A retry lists the folders below DIR.
