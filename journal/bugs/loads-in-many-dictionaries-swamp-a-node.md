# Loads in many dictionaries swamp a node

**Found by:** an independent tester (a model).

**How it showed:** 1,024 loads may be open, and nodes keep to their memory. Yet 512 loads of 1,000 short strings at once, spread over 32 dictionaries, swamp a node of 256m: its heap is full, and most time out.

**Cause,** from reading the code: Entrance lets 6 loads stage at a time for each dictionary, so 192 here, and 192 more every 3 s while none ends. Each staged load keeps a slab for every shard, which no budget counts. The fix of many-small-loads-at-once holds only for one dictionary.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/loads-in-many-dictionaries-swamp-a-node.sh), and expects the fault.
