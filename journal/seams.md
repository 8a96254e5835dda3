# Seams of the engine, and what is not built

The cache, the index, the stored format, the loads' routing and the writer were replaced side by side. Each met the others at one narrow place, which landed first, over the old code.

| Subject | Seam | Design | Tags | Not built |
|---|---|---|---|---|
| Memory | `Cache`, `Budget` | [cache](cache.md) | 200-299 | A cache of pairs; priorities for writes; one budget inside the heap |
| Index | `Finder` | [index-runs](index-runs.md) | 300-399 | Comparing packed keys. A young hour costs the nodes more than the old index did |
| Stored format | `Holdings` | [format](format.md), [import](import.md), [erase](erase.md), [catching-up](catching-up.md) | 400-499 | Import on workers; a rebuild that gives way to loads; erased positions off the heap |
| Loads | `Routing` | [moving-work](moving-work.md), [idle-cost](idle-cost.md) | 500-599 | Moving only unstarted shards; deadlines and priority for small reads; fewer round trips; stretched heartbeats; joined small loads |
| Writer | `Kernels` | [writer](writer.md) | 600-699 | Waves in decoding |
| Workers | `Invocation`, `Coder` | [workers](workers.md), [several-columns](several-columns.md) | 700-799 | Sections of one file on several workers; `bitmap` on workers; roots for limited credentials; kept connections |
| Dictionaries | | [dictionaries](dictionaries.md) | 800-899 | Backups by the nodes; sealed version records |
| Counts | | [bitmap-tables](bitmap-tables.md) | | Timings against DuckDB at full size, and any of the SQL functions or the Python package |

Format 4 has no mixed clusters, so new fields take plain tags. A stored zero must mean what 0.4.0 did. The tests hold no cluster of format 4 yet: `MakeStoredCluster` makes one,
and has not been run since outputs got revisions.
