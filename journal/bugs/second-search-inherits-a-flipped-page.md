# The second search inherits the first one's copy of a page

**Found by** the simulator: seed 3173 at 60e32a33.

**How it showed.** `FlippedBitDrill` changed one bit of an index's page as the first search read it. Both searches missed the string, and it got a second code.
It takes an index that has outgrown the cache. The drill mends the page's checksum, to stand for a bit that no checksum sees; a plain flip in that copy would have failed the second search's check.

**Cause.** `HeldPages` saves the second search a read of the disk. It kept a clone of the first search's private copy, so the two searches rested on one read.

**Fix.** It takes a copy of its own from the cache, and only the second search uses it. That costs one more read of the cache for each such page, and of the disk if the cache has already dropped it. It was not timed.

**Test.** `OutgrownCacheTest.theSecondSearchDoesNotInheritTheFirstOnesCopyOfAPage`. With only this change to 60e32a33, the seed flips the same string's entry, the searches disagree, and it passes.
