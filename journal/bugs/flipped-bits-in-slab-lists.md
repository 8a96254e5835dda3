# Bits in a node's drops, list of slabs or seed went unnoticed

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** By reasoning, and then by changing the memory in a test: wrong codes from a bit in `StagedSegment.dropped`, and false
  misses from a list of slabs or a seed that both searches share.
- **Cause:** Nothing else had to agree with them.
- **Fix:** The drops have a digest, checked when the segment gets its codes. Links and chains have seals, checked before each second search.
  The seed is held against the files' seals when a dictionary is opened. If none agrees, as in formats 1 and 2, the digests of the smallest
  slabs decide (`SeedCheck`). After that each search has its own copy, and the count of shards is compared with a second one.
- **Test:** `ChangedMemoryTest`.
- **Cost:** A few multiplications for each link and shard in a request that misses. Not measured.
