# Loads in many dictionaries swamp a node

**Found by:** an independent tester (a model).

**How it showed:** 1,024 loads may be open, and nodes keep to their memory. Yet 512 loads of 1,000 short strings at once, spread over 32 dictionaries, swamp a node of 256m: its heap is full, and most time out.

**Cause,** from reading the code: Entrance lets 6 loads stage at a time for each dictionary, so 192 here, and 192 more every 3 s while none ends. Each staged load keeps a slab for every shard, which no budget counts. The fix of many-small-loads-at-once holds only for one dictionary.

**Fix:** All dictionaries share a sixteenth of the heap for staged slabs (`Entrance`). That was not enough: a histogram showed 97,000 pieces, of the loads in line. So a new load waits to open while
the open ones' pieces could take a quarter of the heap (`Loads`), and staging [waits for merges](small-dictionaries-end-a-node.md).

The first form let a dictionary have only one load while the room was taken. Another tester (a model) found that a paused writer then stopped its dictionary for a minute. Letting one more in every 3 s
brought the first bug back: 139 of 512 committed. Now that is allowed only if the other dictionaries don't fill the room, or the loads inside lack their writers.

**Test:** `EntranceTest` and `SlowNodesTest`. The tester's script depends on the machine's speed, so it was run by hand: 450 loads committed, 62 failed as unavailable, and no collection left the heap full. No test in the suite covers the limit on open loads.

**Cost:** Fewer than 1,024 loads may be open on small nodes. One that waits to open for longer than its `--timeout` fails with status 1.
