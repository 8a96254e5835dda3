# "Latest" missed a version that a reader had been shown

**Found by** an independent tester (a model), on real processes.

**How it showed.** The leader's write of version 2 landed in the witness, and its answer was lost. A follower was cut off, read the witness, and showed version 2. Another reader then asked the leader for the latest, and got version 1.

**Cause.** The leader took a write with no answer for one that had not landed.

**Fix.** It calls an earlier version the latest only with proof, from after the request, that [nobody has shown the newer one](../shown-versions.md).

**Test.** The first five of `ShownVersionsTest`, with three planted bugs.

**Cost.** In the tester's case "latest" now waits until the hung write is given up, which was over 30 s. A voter with no leader syncs its log before it first shows such a version.
