# A load that was open during a restore asked without end

**Found by** a second reader of the tests (a model), in [one seed of a drill](loosened-tests.md).

**How it showed.** Every folder went back to a snapshot while a load was open. Its writer reported, was stopped and began again, 6,755 times in the 20 s of the test. No code was wrong.

**Cause.** The restored catalog gave the load a lower attempt than it had. A writer never takes a lower one, since a replaced leader may name it.

**Fix.** The leader makes sure that it is current, and then tells a writer whose attempt is above the open one that it is lost. The writer takes the lower one, and sends its strings again.

**Test.** `OldCatalogTest.aLoadThatBeganAfterTheSnapshotGoesOn`. It was not tried on real processes.

**Cost.** A field in the answer, which writers of earlier releases ignore.
