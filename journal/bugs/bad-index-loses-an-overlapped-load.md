# One bit in an index made intact strings unreadable

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** With one replica, a load that had overlapped a smaller one was lost for good after a restart.
- **Cause:** Its drops were worked out again through its own index. When that failed, or the slab was already marked, it got no codes, and a
  repair reads only slabs that have them.
- **Fix:** Probing the index and scanning the strings stand in for each other, and an unchecked index is the second choice. A damaged staged
  slab still gets its codes, as a spare for the repair.
- **Test:** `OnlyCopyTest.aBadPageLosesNoOtherOfALoadThatOverlappedASmallerOne`. Slabs no longer have an index, so it damages a page of strings.
- **Cost:** A start scans such a slab if its index has not been checked.
