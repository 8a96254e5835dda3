# A load replaced a file that came during its run

**Found by** an independent tester (a model).

**How it showed.** Another program's file was gone, with no `--overwrite`.

**Cause.** Names were checked only at the start.

**Fix.** They are checked again just before the entry. A file that is saved between that and its publication is still replaced.

**Test.** `PublishingTest.aFileThatCameDuringTheRunIsNotReplaced`.

**Cost.** One more look at the names.
