# `resume` said that a dictionary took loads, which had lost its strings

**Found by** an independent tester (a model), reading the code. Cases: `live-copy-cannot-be-resumed`.

**How it showed.** Running nodes were copied, `data/` first. The restored catalog had a version that no node had, and `resume` exited with 0.

**Cause.** Only a closed dictionary was checked for holders.

**Fix.** Every one is. The refusal and the manual name the order in which to copy. Such a backup still serves only pinned reads of earlier versions: a version can't be taken out of a catalog.

**Test.** `OldCatalogTest.resumeIsRefusedWhileNoNodeHasTheLastVersion`.

**Cost.** None.
