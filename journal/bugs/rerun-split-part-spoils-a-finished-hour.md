# A rerun part of a `--split` load spoilt a finished hour

**Found by** an independent tester (a model).

**How it showed.** It exited with 0 after a late file had come, and readers refused the hour.

**Cause.** Its listing was not compared with the finished parts'.

**Fix.** Another listing needs the next revision.

**Test.** `PublishingTest.aPartThatSharesOutOtherFilesThanAFinishedOneIsRefused`.

**Cost.** A part reads one manifest.
