# Seams of the engine, and what is not built

The cache, the index, the stored format, the loads' routing and the writer were replaced side by side. Each met the others at one narrow place, which landed first, over the old code.

| Subject | Seam | Design | Tags | Not built |
|---|---|---|---|---|
| Memory | `Cache`, `Budget` | [cache](cache.md) | 200-299 | |
| Index | `Finder` | [index-runs](index-runs.md) | 300-399 | Copying merged runs between replicas; packed merging of mixed ids; staging before the last wave |
| Stored format | `Holdings` | [format](format.md), [import](import.md), [erase](erase.md), [catching-up](catching-up.md) | 400-499 | Erased positions off the heap; an import that sorts on workers |
| Loads | `Routing` | [moving-work](moving-work.md), [idle-cost](idle-cost.md), [hour-at-scale](hour-at-scale.md), [many-workers](many-workers.md) | 500-599 | Moving only unstarted shards |
| Writer | `Kernels` | [writer](writer.md) | 600-699 | |
| Workers | `Invocation`, `Coder` | [workers](workers.md), [several-columns](several-columns.md) | 700-799 | Splitting text files, or any in `decode` |
| Dictionaries | | [dictionaries](dictionaries.md), [joined-loads](joined-loads.md), [sealed-versions](sealed-versions.md) | 800-899 | Backups by the nodes: workers make them |
| Counts | | [bitmap-tables](bitmap-tables.md) | | |

Format 4 has no mixed clusters, so new fields take plain tags. A stored zero must mean what 0.4.0 did.
