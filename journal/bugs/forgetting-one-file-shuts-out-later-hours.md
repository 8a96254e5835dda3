# Forgetting one file shut out later hours

**Found by** an independent tester (a model).

**How it showed.** They were refused, and readers didn't miss them.

**Cause.** `forget` raised the floor of a partition that was left with no file.

**Fix.** It only retires the names, unless manifests have gone or a part is unfinished.

**Test.** `FloorsTest.forgettingAPartitionsOnlyFileLeavesItOpenToOtherIds`.

**Cost.** None.
