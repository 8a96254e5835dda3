# Loads in many dictionaries swamp a node

**Found by:** an independent tester (a model).

**How it showed:** 1,024 loads may be open, and nodes keep to their memory. Yet 512 loads of 1,000 short strings at once, spread over 32 dictionaries, swamp a node of 256m: its heap is full, and most time out.

**Cause,** from reading the code: Entrance lets 6 loads stage at a time for each dictionary, so 192 here, and 192 more every 3 s while none ends. Each staged load keeps a slab for every shard, which no budget counts. The fix of many-small-loads-at-once holds only for one dictionary.

**Fix:** All dictionaries share a sixteenth of the heap for staged slabs (`Entrance`). That was not enough: a histogram showed 97,000 pieces, of the loads in line. So a new load waits to open while
the open ones' pieces could take a quarter of the heap (`Loads`), and staging [waits for merges](small-dictionaries-end-a-node.md).

The first form let a dictionary have only one load while the room was taken. Another tester (a model) found that a paused writer then stopped its dictionary for a minute. Letting one more in every 3 s
brought the first bug back: 139 of 512 committed. Now that is allowed only if the other dictionaries don't fill the room, or the loads inside lack their writers.

With that, 43 to 62 of the 512 still timed out while they waited to open, though the others were committing. A waiting load now has a place in line (`OpeningLine`), and its time is renewed
when it moves up or an open load gets further. Heartbeats don't count, or loads that wait for each other would wait for ever. The line keeps later loads from taking its turn for as long as they come.

**Test:** [The script](../../verification/known-issues/cases/fixed/loads-in-many-dictionaries-swamp-a-node.sh), in which all 512 must commit; `OpenLoadsTest`, `EntranceTest` and `SlowNodesTest`.

**Cost:** Fewer than 1,024 loads may be open on small nodes. A writer that dies in line holds its place for 10 s. A client of 0.5.0, or one past the 4,096 in line, takes room as it finds it, and waits only for its `--timeout`.

**Still open:** On a crowded machine the heap comes close to full in some runs, though every load commits. The script then counts 30 or more full collections that leave over 70% in use.
It counted 52 in a run of the suite at aa266f57. In four runs side by side, after about 300 loads each, 1fa92428 had 73 and 0, and aa266f57 had 9 and 0. So the fixes since then are not the cause, which has not been traced.
`KnownIssuesTest` takes that one outcome as an expected failure. A node that runs out of memory, or a load that fails, still fails the test.
