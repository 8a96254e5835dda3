# An aborted upload left the old bitmap

**Found by** an independent tester (a model).

**How it showed.** `bitmap` exited with 0, and the key had the last run's bytes.

**Cause.** A missing upload counted as published, and only sizes were compared.

**Fix.** A file that replaces another is read back before its manifest is published.

**Test.** `PublishingTest.aBitmapThatHasKeptItsOldBytesFailsTheRun`.

**Cost.** That read.
