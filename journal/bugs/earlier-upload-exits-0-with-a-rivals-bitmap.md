# A run exited with 0 over a rival's bitmap

**Found by** an independent tester (a model).

**How it showed.** In a versioned bucket (imitated), the upload that began last stayed current.

**Cause.** Its rival's completion succeeds all the same, and only sizes were compared.

**Fix.** As for [an aborted upload](aborted-upload-leaves-the-old-bitmap.md). The run fails, and its retry passes.

**Test.** `PublishingTest.aBitmapThatHasKeptItsOldBytesFailsTheRun`.

**Cost.** None.
