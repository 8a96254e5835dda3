# Bits in a node's drops, list of slabs or seed went unnoticed

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** By reasoning, and then by changing the memory in a test: wrong codes from a bit in `StagedSegment.dropped`, and false
  misses from a list of slabs or a seed that both searches share.
- **Cause:** Nothing else had to agree with them.
- **Fix:** The drops have a digest, checked when the segment gets its codes. Links and chains have seals, checked before each second search.
  The seed is held against the files' seals when a dictionary is opened, if there are two sealed slabs or more; after that each search has
  its own copy. Not fixed: a bit in the leader's record of a commit, before the log's checksum covers it, can still stop loads into that
  dictionary. It gives no wrong answer.
- **Test:** `ChangedMemoryTest`.
- **Cost:** A few multiplications for each link and shard in a request that misses. Not measured.
