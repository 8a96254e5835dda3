# A slow witness blocked create and resume

**Found by** an independent tester (a model). Case: `slow-witness-blocks-create-and-resume`.

**How it showed.** At 0.6 s a request, loads were confirmed, but these never were.

**Cause.** Each try wanted a fresh round within 1.5 s.

**Fix.** After a slow round the next gets more time, and a check that can't wait for its own takes the one that has just ended. Every change still waits for its own record before it is confirmed.

**Test.** `UnwitnessedVersionTest.aSlowWitnessCostsOnlyTime`.

**Cost.** With such a store, `status` may be two rounds old.
