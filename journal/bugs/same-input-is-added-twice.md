# The same input was added twice

**Found by** an independent tester (a model).

**How it showed.** 2,000 rows for 1,000, under a new id at revision 2.

**Cause.** Names were compared with their `.rN`.

**Fix.** A name belongs to one id at every revision. The same bytes under another name are still added, since two hours may have equal files.

**Test.** `FloorsTest.aNameBelongsToOneIdAtEveryRevision`.

**Cost.** An appended hour lists its folder once more.
