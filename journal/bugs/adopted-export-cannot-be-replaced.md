# An adopted export could not be replaced

**Found by** an independent tester (a model).

**How it showed.** The nightly `export` was refused as having other PATHs.

**Cause.** A check for bitmaps also held for exports.

**Fix.** It holds only for bitmaps.

**Test.** `AdoptionTest.anExportReplacesAnAdoptedOne`.

**Cost.** None.
