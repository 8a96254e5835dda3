# A killed `adopt` left a linked partition unreadable

**Found by** an independent tester (a model).

**How it showed.** Its rerun exited with 0, and readers refused the folder.

**Cause.** Any log passed for a finished one.

**Fix.** Each folder's last entry is carried out, and made again if its manifests are lost.

**Test.** `AdoptionTest.aSecondTryFinishesAPartitionBeforeItDeletesTheEarlierManifest`.

**Cost.** None.
