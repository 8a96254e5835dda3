# A command took more than its `--memory`

**Found by** the project's own measurements, which the manual gave beside its promise.

**Showed as** 257 MiB of `RssAnon` for a `load` of 12 million rows with `--memory 256m`, and 276 MiB for a `bitmap` of them in 100,000 groups. A container of that size ends such a process.

**Cause.** The heap got 75%, and the JVM needs 60 to 90 MiB beside it however small it is: the collector's tables, compiled code, the patched part of the cache of classes and
network buffers. Only nodes set that aside. Fewer arenas in `malloc` saved 1 MiB, and doing without huge pages 14.

**Fix.** Every process leaves 96 MiB from `256m` up. With that alone the `bitmap` ran out of memory, since its old generation was half of a smaller heap. It is now five sixths
under `384m`, as it was under `256m`. `load`, `bitmap`, `decode` and `export` then peaked at 225, 241, 122 and 204 MiB, and `bitmap` of twice the rows at 249 (one run each).
Under `256m` there is no room for both the JVM and a heap that takes Parquet's usual pages, and the manual says so.

**Test.** `LauncherTest.memorySizesTheHeap`. With this heap `MemoryTest.aLongValueOnMostRows`, which had passed without its own fix, fails without it (4 runs of 4 of its input).

**Cost.** From `216m` to `383m` the heap is up to a sixth smaller, and with it the largest Parquet page.
