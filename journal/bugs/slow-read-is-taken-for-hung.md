# A slow read is taken for hung

**Found by:** the simulator, with seed 7105283 at 78d2137f.

**How it showed:** After a `resume`, a pinned read took 98 s, and the next load ended 13 s past the check's two minutes.

**Cause:** The first guess was that the read is simply long, and the check too tight. The trace says otherwise. With this seed's 2-bit hash, one `Encode`
needs about 32 s of disk. `Node.vitals` gives the age of its oldest running lookup as the time that it has stood still, so the client gave the request up
after 30 s, twice. The answers came 2 and 5 s later. Only the third try was waited for. Two thirds of the time is the product's, so the check stays as it is.

A read that outlasts the client's timeout on a slow disk fails in the same way, though it is advancing.

**Fix:** It took three steps, and the test failed until the last.

1. A lookup or a search is as old as the last operation that the disk ended for it, or ahead of it (`DiskQueue`, `Ages`).
2. A reader renews its timeout while the node advances, as a writer did (`Delivery`).
3. One read of 155 KB still took 47 s on the test's disk. So reads are now no longer than the disk has lately managed in 4 s (`ReadLength`).

A lookup that waits for another's check of a slab, or for heap, still counts as standing still.

**Test:** `SlowDisksTest.aLongReadThatAdvancesIsNotSentAgain`.
