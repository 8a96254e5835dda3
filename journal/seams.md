# Seams for the new engine

**Problem.** The cache, the index, the stored format, the loads' routing and the writer are all to be replaced, side by side. Each needs one narrow place to meet the others,
built over today's code and used by it. No seam was added that nothing calls. [The format](format.md) says where each planned stored part goes.

| Subject | Seam | Planted bugs | Free tags | Not built |
|---|---|---|---|---|
| Memory | `Cache.fetch` and `CachedFile`; see [the cache](cache.md). In the simulator, `DiskSpeed`, `Cluster.runDisksAt`, `Drive.slowBy` and `flipCachedBits` | `CachePlants` | 200-299 | One budget within the heap, a cache of pairs, and priorities for writes |
| Index | `Finder` and `Ranks` | `IndexPlants` | 300-399 | Comparing packed keys, and a compact first build: see [what is next](index-runs.md#what-is-next) |
| Stored format | `Holdings` is storage's front. No pack is read in a monitor | `StoragePlants` | 400-499 | The node still imports storage's handles |
| Loads | `Routing` (`serverOf`, `isAvoided`) | `LoadPlants` | 500-599 | Messages and receipts still carry `Strikes`. [Moving work](moving-work.md) and [the idle cost](idle-cost.md) list the rest |
| Writer | `Kernels` | None | 611-699 | See [what is left](writer.md#what-is-left) |
| Workers | None | None | 700-799 | Commands still use the process's environment, streams and folder |
| Dictionaries | A spec's `origin`, and `AboutDictionary`; see [dictionaries](dictionaries.md) | `WitnessPlants` | 800-899 | Backup and restore by nodes or workers. Sealed version records, and an index of load ids |

Format 4 has no mixed clusters, so new fields take plain tags. A stored zero must mean what 0.4.0 did. The tests hold no cluster of format 4 yet: `MakeStoredCluster` makes one,
and has not been run since outputs got revisions.
