# Marked bitmaps changed their group at revision 2

**Found by** an independent tester (a model).

**How it showed.** `mail.roaring` became `mail.roaring.r2`.

**Cause.** A revision renamed every file, and a bitmap's name is its group.

**Fix.** Bitmaps keep their names.

**Test.** `PublishingTest.aBitmapKeepsItsNameAtEveryRevision`.

**Cost.** As with `bitmap`, a stalled deletion can take a newer file. Readers then refuse.
