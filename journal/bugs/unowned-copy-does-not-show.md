# A copy of a log that another user owned didn't show

**Found by** an independent tester (a model), reading the code.

**How it showed.** A voter's folder is restored by root with plain `cp`, and the node runs as another user, who may read the log and replace it. If the copy was written
within one tick of the clock, it passed for the original.

**Cause.** Where a file's times of birth and change are equal, `LocalDisk.born` sets the latter to learn whether the file system keeps the former. Only the owner may, and a
refusal counted as "can't be told".

**Fix.** Only the node's own new log is probed. At a start, the stored time is just compared with the file's.

**Test.** `CopiedLogTest`. It shows that a start sets no times, since a test can't count on a second user.

**Cost.** A log that has moved from a file system with times of birth to one without counts as a copy, which it is. So does one whose times a new kernel or sandbox hides.
