# `erase` overlooked the pages of an unfinished slab

**Found by** the simulator's seed 6108874, at f98e6ac9. A node reported a value gone, and still had it in a pack file. No request could read it there.

**Cause.** A node writes all of a load's shards into one file. If one shard's build or copy fails, the file is sealed with the others, and the failed slab's pages stay in it, in no entry of the directory.
`Erased.toRewrite` went by the entries alone. Here a read failed as the slab was checked. A source that dies during a copy leaves the same.

**Fix.** A file that is larger than its slabs and its directory has *stray pages*. Any erasure in its dictionary has it rewritten, and `erase` waits for that. Nothing says which shard they were of,
so its node asks for the erasures of every shard. `ErasingTest` fails without the rewrite. No directed test has stray pages of a shard that has since left the node.

| Other option | Why not |
|---|---|
| Give up the whole file when one slab fails | A load would lose its good shards just when a node has failed. Files that exist would keep their pages. |
| Overwrite the pages before the seal | Likewise for files that exist, and it writes more to a disk that may be failing or full. |
| Rewrite every such file | Dictionaries that never erase would pay. |
