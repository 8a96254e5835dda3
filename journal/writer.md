# The writer: lanes, vectors and smaller outputs

**Problem.** Two thirds of the standard hour's processor time were the writer's. A throw-away prototype did that work in 90 ns a row, off the
heap and with no bounds checks, waves or spilling. The product must keep all of those, and Java 17 for its library.

**Where it stands.** The aim of five times DuckDB's speed is **missed**: at 2f2ae428 it was [2.8 times](../docs/performance.md#the-hour), and 1.9 times the last release's. On a quiet machine with 32 hyperthreads of Zen 3, which has
only AVX2, three earlier runs of four checked hours had medians of 1.99, 1.86 and 1.92 s, and a worst hour of 2.14. DuckDB was not run beside them.

| Same kind of machine, not in turns | Hour, s | Writer, core-s | Read, s | Join | Codes | Write |
|---|---|---|---|---|---|---|
| 696cab0f: a warm worker | 2.41-2.79 | 32-37 | 0.70 | 1.11 | 0.07 | 0.29 |
| 97f2b53a: lanes | 2.73-2.93 | 27-28 | 0.65 | 1.38 | 0.14 | 0.26 |
| e0f2606c: AVX2, smaller pages of codes | 1.86-1.99 | 20-24 | 0.44 | 0.90 | 0.12 | 0.18 |

The nodes' engine was replaced meanwhile, so the hour and the join are not the writer's doing alone. The nodes now cost more than it does.

## Stages

Nanoseconds a row of the standard hour, by async-profiler, on four cores of a busy Zen 5. The rig read the files into `Waves` and made up the answers,
so it has no socket or output. Each column is one profile, and such runs differ by a third or more: totals with AVX-512 were mostly 74 to 110, and once 192 under a load of 90.
The first column had all 32 files, and the next three 10, 10 and 16.

| Stage | Before | Lanes, no vectors | AVX2 | AVX-512 | Prototype | Roofline |
|---|---|---|---|---|---|---|
| Read, two checksums | 7 | 13 | 14 | 7 | 11 | 1.5 |
| Snappy | 59 | 58 | 35 | 16 | 25 | 6.2 |
| Values, checks, packing | 36 | 37 | 17 | 6 | 8 | 1.2 |
| Hash | 14 | 14 | 16 | 4 | 5 | 1.4 |
| Hot keys, partition | 35 | 24 | 32 | 17 | 8 | 1.4 |
| Deduplicate, make pieces | 50 | 35 | 35 | 19 | 16 | 2.2 |
| Row order | 38 | 14 | 13 | 13 | 13 | 2.0 |
| All, with the rest | 250 | 215 | 196 | 93 | 90 | 16 |

The middle two ran with `-XX:UseAVX=2`, which also slows the checksums, and at a busier time. Only partitioning is beyond 1.5 times the prototype. It
has three loops with checked, paged accesses, and its open blocks outgrow the second cache.

## Lanes

Every key is a *slot* of three words, and a longer one points into a side page. The prototype's records had any size, but then each loop needs a
form for even sizes and one for mixed. A row keeps its slot's number, 4 bytes, where the prototype replayed 2-byte tokens: streams are read back
in any order. Pages are pooled softly, and come back only after success.

| Tried | Result |
|---|---|
| One loop for hot keys, slot and store | 38 ns, against 13 as three loops without branches |
| Loading each slot before storing it, as a prefetch | 15 ns more. Stores already overlap |
| The same before copying blocks, and before gathering codes | About level; 3 ns less |
| Blocks of 8, 16 and 32 slots | Copying them took 18, 11 and 7 ns |
| 1,024 or 4,096 partitions, batches of 1,024 rows, not clearing a page first | No gain beyond the noise |
| Writing mixed keys with no branch, and neighbours in one copy | The mixed hour's cutting, 57 to 41 ns |

A full collection after each task slid the pooled pages along, which cost 1 to 4 of the writer's core-seconds above. Without full compaction the rig's
later pauses fell from 19-153 ms to 21-63. On 32 cores the writer then took 19 to 26 core-seconds, so no gain showed.

## Vectors

- `--add-modules` prints a warning. So the module is loaded at run time, by the JDK's internal `Modules.loadModule`. If that fails the plain code stays.
- Uncompiled vector code is far slower than plain. A thread runs the kernels until they allocate nothing, which takes 2.5 core-seconds or more, and only then are they used.
- With `PerMethodTrapLimit=0` they never stopped allocating. Single commands keep that flag and the plain code, and so do Spark and other programs.
- Every access is checked. Our Snappy only ever says yes or "ask the library", and beats that by 3.7 times with AVX-512 and 1.7 with AVX2, on Zen 5.
- With AVX2 the hash stays plain, tags are followed one by one, and packing mixed ids gains nothing.

## Outputs

**Codes.** A Zstandard frame whose sequences are all alike needs no bits for them, so `CodeFrame` writes half the bytes in 0.7 ns a code. The library takes
23 for the same size. pyarrow, Polars, fastparquet and aircompressor read 168 such files or frames of every width, with and without nulls.
**Other readers pay:** libzstd takes 8.4 ns a code, where plain pages were free. Our reader takes 1.7.

**Values.** Snappy took 130 ns a UUID to save a sixth, so pages are now stored as one literal unless a sample shrinks by a third.

**Decode** marks a bitmap of the input's codes, fetches each once in order, and looks rows up by rank. If the values don't fit it goes batch by batch as before: it has no waves.
With that and the literals, worker and nodes together went from 1,700 to 680 ns a row, and an export from about 600 to 570: single runs at different sizes, the later ones a third compiling.

## Other inputs

The rig's ns a row, before and with AVX-512: 1,000 distinct ids, 110 and 36; integers, 218-279 and 162; the mixed hour, 230-302 and 154; URLs of 300 bytes, 750 and 780.
`bin/bench hourly --workload few|integer|url --files N --and-back --duckdb` compares these with DuckDB, but has not been run so on the new code.

## What is left

- On Zen 3 the writer's largest parts, in core-seconds, are Snappy (3.7), lanes (3.1), ranking and copying (3.5), row order (2.5) and the hash (1.5).
- After a first load of 300 million the worker stays at 24 GB, where an hour needs about 4.
- No string is sent until all are read, so the nodes idle for a quarter of the hour.
- `SpellingScan` and `Twins` each pass over every row. For URLs the scan takes 94 ns, and long keys miss the cache twice.
- Codes travel as 64 bits from `WayBack` to the page. Half of that would do below 2^32.
- A long single command, and Spark, could use the kernels. `Rehearsal` and the preloads are still there for single commands, and were not measured again.
- Many small files cost about 1 ms each, much of it in creating, flushing and renaming. JSON calls cost the gateway 600 to 800 ns a row, in no one place.
