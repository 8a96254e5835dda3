# A flipped bit erased an innocent value

- **Found by:** An independent tester (a model).
- **Showed as:** One bit flipped in a node's list of erased positions. The next erasure put a tombstone on its disk for a value that nobody had named, and `verify` passed.
- **Cause:** Nothing checked the list, and each erasure made fresh digests from it. A tombstone adds to a shard's digest what its string did.
- **Fix:** Each position is held against the running digests whenever it is used, and so are both neighbours of a search's result. A list that fails is fetched from the catalog again. A merge works out its ordinals twice.
  Holding every tombstone against the catalog in `verify` and `backup` was rejected: a dictionary that is restored at an earlier version, or resumed after a lost erasure, rightly has tombstones that no record names.
- **Test:** `ChangedMemoryTest.inTheErasedPositions`, which flips every bit, and `inTheErasedPositionsOfAFileThatIsAboutToBeRewritten`.
- **Cost:** A few multiplications for each decoded code in a shard with erasures.
