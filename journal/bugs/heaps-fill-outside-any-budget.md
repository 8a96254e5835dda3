# Heaps fill outside any budget

These are open. Independent testers (models) found them on real processes. Each ends a node with `OutOfMemoryError`. They showed on small nodes, and by arithmetic large ones follow.

| Shows as | Cause |
|---|---|
| A node of 256m with a dictionary of 4,096 shards, which `create` lets in, dies at about the 33rd load of 35 MB, and again after each restart. | `ShardRoom` allows a replica some 35 files, but `MergePolicy` leaves 256 full ones alone. Each costs 800 bytes for each shard. |
| The fifth erasure of 250,000 values from one shard of 4 million kills all three replicas of 256m, and again at each start. | `SlabMerger.copyStrings` holds two boxed sets of a slab's erased values. That is 96 bytes a value, where the limit of `erase` allows for 18. |
| Eight overlapping loads of 16 million new ids each into one shard end one to three nodes of 256m. | Each load that finds a rival builds an index of its staged strings on the heap (`RivalStrings`), up to 55 MB. |
| One bad page in a slice of 64 million entries ends a node of 256m at every start. | `LostSlices` sorts it in 23,000 runs, and `SliceSorter.merge` opens all at once. |
| 320 producers with a credential each end a joiner of 256m, with 1 MB of calls. | `Joiners` makes a joiner for each set of terms, with no limit. Each takes whole pages, and four threads. |

A sixth was the `resume` of a restore that lacks two erasures of 250,000 values, which ended a leader of 384m. Since an erasure's version has at most 65,536 values, one run of those steps has passed on a node of 256m.

**Test.** `StreamStallsTest.callsWithTermsOfTheirOwnOpenNoMoreLoadsThanFitTheJoinersBudget` is expected to fail, and counts the loads of the fifth. The others have none. Each takes gigabytes or minutes on real processes, and the simulator has no heap for each node.
