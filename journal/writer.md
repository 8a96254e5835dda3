# The writer: lanes, vectors and smaller outputs

**Problem.** Two thirds of the standard hour's processor time were the writer's. A throw-away prototype did that work in 90 ns a row, off the
heap and with no bounds checks, waves or spilling. The product must keep all of those, and Java 17 for its library.

**Where it stands.** The aims are **missed**. All rows are `bin/bench hourly --build-with-codes --duckdb` on 32 hyperthreads of Zen 3, in turns with DuckDB, with every code checked.

| Work | Commit | Seconds | DuckDB's median | Times as fast; by core-seconds | Aim | Cause |
|---|---|---|---|---|---|---|
| The standard hour | be073444 | 1.48 (worst 2.67) | 5.21 | 3.5; 3.5 | 5 | Five times is 1.04 s. Its 35 core-seconds would take 1.09 if no core ever idled, and the writer's 15 to 17 are near its prototype's 14 |
| The mixed hour | f6058d8b | 2.27, 1.67, 1.83, 1.78, 1.83 | 6.91 | 3.78; 3.2, with 47.8 | 4 | [No stage of it](#mixed-ids) is over a fifth of the writer's time |
| Its first load | f6058d8b | 44.3 | 38.8 | 0.88 | 1.5 | See [the first load](first-load.md) |
| URLs, `--scale 0.1` | f6058d8b | 1.93 (worst 2.02) | 4.63 | 2.4; 1.29 | 2 | Met by the clock alone |
| A tenth | f6058d8b | 0.412 (worst 0.934) | 0.737 | 1.79; 1.87 | 4 | [Four times is 0.18 s, and the fixed costs take 0.15](#a-tenth) |
| Its first load | f6058d8b | 3.5 | 1.24 | 0.35 | | Four processes compile at once |

The standard hour spent 0.37 s reading, 0.76 joining and staging, 0.07 fetching codes and 0.14 writing them. `--local` is in [the cold JVM's journal](start-up.md#one-counter-and-32-threads), and small files, text and `export` are in [that of other inputs](other-inputs.md).

Earlier, on 32 hyperthreads of Zen 3:

| Same kind of machine, not in turns | Hour, s | Writer, core-s | Read, s | Join | Codes | Write |
|---|---|---|---|---|---|---|
| 696cab0f: a warm worker | 2.41-2.79 | 32-37 | 0.70 | 1.11 | 0.07 | 0.29 |
| 97f2b53a: lanes | 2.73-2.93 | 27-28 | 0.65 | 1.38 | 0.14 | 0.26 |
| e0f2606c: AVX2, smaller pages of codes | 1.86-1.99 | 20-24 | 0.44 | 0.90 | 0.12 | 0.18 |

The nodes' engine was replaced meanwhile, so the hour and the join are not the writer's doing alone.

## Stages

Core-seconds of one warm standard hour in the worker, by async-profiler, on 32 quiet hyperthreads of Zen 3, which has only AVX2. The prototype's stages were timed only on Zen 5,
so its column is those shares of its 13.8 core-seconds on this machine. The roofline is Zen 5's. The later profile is of an hour whose strings were all known, which spares the writer little.

| Stage | 97747a31 | 2672a17d | Prototype | Roofline | What stops it |
|---|---|---|---|---|---|
| Read, two checksums | 1.2 | 1.1 | 1.6 | 0.12 | |
| Snappy | 3.7 | 3.8 | 3.8 | 0.51 | With AVX2, each tag waits for the one before |
| Values, checks, packing | 2.2 | 2.1 | 1.2 | 0.10 | 0.6 are the two scans for spellings, which the prototype lacks, and 0.65 a copy of each value |
| Hash | 1.5 | 1.6 | 0.8 | 0.12 | The prototype's share is of a vector hash, which gains nothing with AVX2 |
| Hot keys, partition | 2.8 | 2.6 | 1.2 | 0.12 | Three loops of checked, paged accesses. No other size of anything gains: see "Lanes" |
| Deduplicate, make pieces | 3.1 | 2.7 | 2.4 | 0.18 | |
| Row order, output | 2.8 | 1.7 | 2.7 | 0.17 | |
| Sockets, collector, compilers, small parts | 4.5 | 2.9 | 0.1 | | The prototype has no sockets, and no heap |
| **All** | **21.8** | **18.5** | **13.8** | 1.3 | |

At 8c44df7b's writer, a fifth load of one hour took **15.3 core-seconds** there, 1.1 times the prototype: 11.2 in compiled code, 2.3 in copies and checksums, 1.4 in the kernel and 0.4 compiling or not yet compiled.
Snappy took about 4 of them. Reading took 0.34 to 0.36 s, cutting and looking up known strings 0.38 to 0.41, and writing 0.15 to 0.17. So the counting of instructions below did gain on Zen 3, where a busy host had hidden it.
That profile was attached late, so it can't tell inlined stages apart, and has no column.

### On Zen 5, with each width

Nanoseconds a row of the standard hour, by async-profiler, on four cores of a busy Zen 5. The rig reads all 32 files, makes up the answers and discards the output, whose checksum
must not change. Each cell is fa284aab, and then 6105e29c: medians of three runs in turns, which differ by up to a sixth. Before lanes and vectors the total was 250.

| Stage | Neither | AVX2 | AVX-512 | Prototype, AVX-512 | Roofline | What stops it |
|---|---|---|---|---|---|---|
| Read, two checksums | 12; 12 | 12; 12 | 8; 8 | 11 | 1.5 | |
| Snappy | 67; 38 | 37; 29 | 20; 24 | 25 | 6.2 | Seven tags a row, of 40 instructions each |
| Values, checks, packing | 54; 42 | 21; 14 | 10; 9 | 8 | 1.2 | A UUID takes two narrow vectors, and each permutation four instructions |
| Hash | 16; 10 | 15; 5 | 5; 5 | 5 | 1.4 | |
| Hot keys, partition | 27; 13 | 23; 13 | 22; 13 | 8 | 1.4 | Each store finds and checks its page, and 2,048 open blocks outgrow the second cache |
| Deduplicate, make pieces | 19; 21 | 25; 20 | 22; 21 | 16 | 2.2 | |
| Row order, pages of codes | 15; 12 | 17; 12 | 15; 11 | 18 | 2.0 | |
| **All** | **211; 148** | **151; 109** | **103; 92** | **90** | 16 | |

The first two ran with `-XX:UseAVX=2`, which also slows the checksums. The prototype's last stage includes writing the file.

### In a worker on Zen 5

Nanoseconds a row at 76680ac4, with AVX-512: one profile of five warm loads of an eighth of the hour, on four busy cores. Its strings were all known. The stages are sums of methods, to about 1 ns.

| Stage | Product | Prototype | Roofline | Its largest parts |
|---|---|---|---|---|
| Read, two checksums | 11 | 11 | 1.5 | The kernel, 7 |
| Snappy | 23 | 25 | 6.2 | Finding tags, 9; moves, 7 |
| Values, checks, packing | 9 | 8 | 1.2 | |
| Hash | 5 | 5 | 1.4 | Making words, 2.5, which f39ad720 halves |
| Hot keys, partition | 15 | 8 | 1.4 | Storing slots, 8; assigning them, 5 |
| Deduplicate, make pieces | 22 | 16 | 2.2 | Copying blocks, 7, of which f39ad720 saves 1.5 |
| Row order, output | 14 | 18 | 2.0 | Gathering codes, 6 |
| Sockets, collector, compilers, small parts | 34 | 1 | | The compiler, 10, in the sixth to tenth load. Fixed costs count eightfold at this size |
| **All** | **134** | **90** | 16 | |

Like runs there differed by half, which hides any change of this size. So builds ran in one process, each with its own class loader and thread, **all on one core**. The kernel then gives them turns of a few
milliseconds, and most differences in their threads' times repeat to within 1 ns. Each cell has the medians of three processes. The answers were made up, and the pieces and codes had to be the same.

| Kept (f39ad720) | Its own change, ns a row |
|---|---|
| Strings of one length are hashed with no offsets, and one permutation for all. Only with AVX-512 | -1.4, -0.8, -1.5 |
| Only a block's first line is fetched before it is copied, not four | -1.6, -1.4, -1.5; with AVX2, -1.3, -1.8, -1.8. Not timed on Zen 3 |

**The whole worker does not show them.** In twelve loads each, in turns, it took 1.37 core-seconds before (1.24 to 1.55) and 1.36 after (1.23 to 1.52). They would be 0.03, or about 1% of an hour with its nodes.

| Tried | Change in its stage, ns a row |
|---|---|
| No fetch of blocks at all | -0.2 to -0.8 |
| Blocks of 64 slots | Cutting, -2.0 to -2.8; gathering codes, +1.4 to +1.9 |
| Loading new blocks in order, before slots are stored (7b14954d) | +0.4 to +0.8 |
| Constants for a lane's shifts | -0.6 to +2.0 |
| Scattering each rank's owner, and then gathering the slots (7b14954d) | -0.2 to -0.5, and only for partitions that are in hand at once |
| Storing only a rank's first slot, and comparing only the later ones (ab06d499) | -0.4 to +1.5 |
| Moving Snappy's copies of four bytes as integers (7b14954d). The guess was that their wide loads wait for the last row's stores | +2.7 to +4.4 |
| Chains of 1,088 bytes; one test for all four chains' ends; their lists spaced unevenly | +0.9 to +1.8; level; level |
| Reads of 64 KB; of 1 MB | +0.7 to +1.0; +0.6 to +1.2 |
| Steps of 256 rows; groups of 256 KB, whose pieces differ and were not compared | +1.3 to +3.8; level |
| AVX2's hash of UUIDs on wide vectors | -0.8 to -1.2, but for one length only |

## Counting instructions

Disassembly showed that nearly every loop took 0.09 ns an instruction, whatever it did, presumably since these cores are hyperthreads. So the rule "no branch by chance" had been
taken too far. C2 has 13 registers, and one call or a few more live values make it spill half of a loop. What is rare now goes behind a branch, with its state in fields.

| Change | Its own gain with AVX2, ns a row |
|---|---|
| Four guessed chains of Snappy's tags at once, where each tag had waited for the last | 8. It replaced pointer jumping too, which **costs AVX-512 4**, for one path that also takes literals of up to 253 bytes |
| The hash of 36-byte strings in halves of words, added by columns with no carry | 10. The earlier try had let the compiler emulate whole products |
| The same in plain code, for 22 to 49 bytes | 6 without vectors |
| Signed comparisons, no offsets for values of one length, one word for `Twins` | 7 |
| One table for each partition's last slot and hash, with no call in its loop; pages not cleared | 10, though it finds 8% of the rows to be repeats where the larger table found 11% |
| Answers unpacked into a ring just before they are spread | 5, and 340 MB less to write and read |
| A plain Snappy decoder, with no branch on a tag's kind | 29 without vectors: 1.8 times the library. For URLs it beats the vectors twofold, so it takes all input with many long tags |

| Tried | Result |
|---|---|
| Slots assigned with no branch at all | 50 instructions and 6.9 ns, against 3.8 with two branches |
| Chains that stop at a long literal | 7% of the guessed ones stopped at a false one, since 240 is six UUIDs |
| Ranking in two passes, with no clearing | Level. Kept, as it is plainer |
| `-XX:-UseFPUForSpilling`; batches of 1,024 rows | Nothing beyond the noise |

**On 32 threads of Zen 3 little of this has shown.** At d13c1d94 eight checked hours took 1.59 to 2.07 s, and the writer 17.5 to 22.1 core-seconds, with 0.40 s of reading. `--local` took
4.25 to 6.81 s and 60 core-seconds, just after a restart. That host was busy, the worker ran at a low priority, and no earlier build ran beside it. So either the host hid the gain, or there
the memory is the limit: a thread's pages, batch and open blocks take 3.6 MB, and its share of the third cache is about 2. A later profile on a quiet host, under "Stages", points to the first.

**Sending while reading was not built.** Half of the hour has 24.2 million distinct strings, and the whole 42.5, so two waves give the nodes 14% more to search. On one machine reading
already fills every core, so nothing would overlap. On 250, a writer's share is 0.04 core-seconds of reading.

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

On 32 threads of Zen 3, the worker's core-seconds in its third to sixth load of one hour:

| Variant | Core-seconds |
|---|---|
| 2,048 partitions, blocks of 32 (**kept**) | 17.4 to 18.5 |
| 1,024 partitions; 512 | 18.7 to 19.1; 21.9 to 22.4 |
| Blocks of 16; of 64 | 19.0 to 19.9; 17.7 to 18.9 |
| Pages not cleared; batches of 1,024 rows; and steps of 256 | 17.1 to 19.1; 17.0 to 18.8; 17.7 to 19.0 |
| More dead space left by the collector | 18.0 to 19.0 |

**Codes by lane** (2672a17d). Codes lay in the order of the partitions, so each lane's rows read from 2,048 far-apart places. They are now written back where the slots were.
Spreading and gathering went from 2.3 core-seconds to 1.4. Codes of 32 bits would halve the bytes, but a real dictionary outgrows them in two days, so that was not built.

**Small pieces** (1223bae7). With 4,096 shards a piece has 50 keys, and each was unpacked to learn shapes of its own: 13% of a worker's time on 250 machines. It now keeps the first
few shapes of the run's table. Its gain was not measured apart.

**Waves end at 3.2 GB of slots,** about 100 million. In a first load of 300 million, ranking had taken three times as long a row as in an hour, and the worker touched 24 GB.

A full collection after each task slid the pooled pages along, which cost 1 to 4 of the writer's core-seconds above. Without full compaction the rig's
later pauses fell from 19-153 ms to 21-63. On 32 cores the writer then took 19 to 26 core-seconds, so no gain showed.

## Vectors

- `--add-modules` prints a warning. So the module is loaded at run time, by the JDK's internal `Modules.loadModule`. If that fails the plain code stays.
- Uncompiled vector code is far slower than plain. A thread runs the kernels until they allocate nothing, which takes 2.5 core-seconds or more, and only then are they used.
- With `PerMethodTrapLimit=0` they never stopped allocating. That flag is gone. A single command prepares them after 15 million strings a core; Spark and other programs never do.
- Every access is checked. Our Snappy only ever says yes or "ask the library".
- With AVX2, only strings of 36 bytes have a vector hash, and packing mixed ids gains nothing.
- A tenth of the usual thresholds halved the wait for the kernels, from 2.0 s to 1.0 on four cores.

## Outputs

**Codes.** A Zstandard frame whose sequences are all alike needs no bits for them, so `CodeFrame` writes half the bytes in 0.7 ns a code. The library takes
23 for the same size. pyarrow, Polars, fastparquet and aircompressor read 168 such files or frames of every width, with and without nulls.
**Other readers pay:** libzstd takes 8.4 ns a code, where plain pages were free. Our reader takes 1.7.

**Values.** Snappy took 130 ns a UUID to save a sixth, so pages are now stored as one literal unless a sample shrinks by a third.

**Decode** marks a bitmap of the input's codes, fetches each once in order, and looks rows up by rank.
With that and the literals, worker and nodes together went from 1,700 to 680 ns a row, and an export from about 600 to 570: single runs at different sizes, the later ones a third compiling.

**Flushing** starts in another thread after every 3 MB, so the disk works while pages are made. The hour's write phase was 0.17 to 0.19 s before, and 0.15 in one run after, with the codes by lane.

## Other inputs

Each change's own effect, from single profiles or warm runs on four busy cores of Zen 5, where like runs differ by a third.

| Change | Measured | Before | After |
|---|---|---|---|
| Nodes copy a stretch's packed keys, and neither unpack nor learn (78198fdc) | Nodes, ns a string of an export | 240 | 80 |
| No sort of rising codes, pages filled in runs, a literal left in place | Worker, the same, less compiling | 123 | 114 |
| Decoding in waves (f61e1de7) | Nodes, core-seconds for 8.3 million rows that don't fit; UUIDs before, integers after | 9.2 | 1.3 |
| No offsets for values of one length; copying them in words (33baa7bd) | Finding and copying, ns a row | 113 | 55 |
| A pattern for JSON lines that are like the last; eight digits at a time | Worker, ns a row | 470 | 210 to 240 |
| The digits alone | The same for CSV | 290 | 200 to 210 |
| One loop for dictionary pages | The same with 1,000 ids | 57 | 41 to 47 |
| Files looked at on all cores; no check of bounds under a checksum | Preparing 2,000 files, s | 0.27 to 0.33 | 0.17 to 0.24 |

- A wave of decoding is a range of codes. Its values are spilled in row order, and merged as the rows are written. Waves of files would have had to wait for each other, and would read each page of the nodes again.
  Past 32 waves, or with no room to spill, it goes batch by batch.
- A node sends a stored table of shapes only if the answer uses every one, since another might tell of erased strings.
- `System.arraycopy` of a short value waited for memory although the value was fetched, presumably since it loads a whole vector.
- Creating and renaming are serial within a folder, about 25 µs each. Threads now wait for their turn in Java, where in the kernel they spun.

## Mixed ids

Nanoseconds a row in a warm worker, from three profiles of a tenth of the mixed hour on three busy cores of a Xeon (family 6, model 207). The old build ran first, and then the new, twice over.

| Stage | AVX2 | AVX-512 |
|---|---|---|
| Snappy | 34 to 46 | 32 to 34 |
| Hash | 18 to 26 | 12 to 15 |
| Packing, a row at a time | 27, 29, 40 | 18, 18, 19 |
| Packing, a shape at a time (e7e9412c, removed) | 21, 22, 25 | 18, 18, 18 |
| Cutting | 37 to 54 | 35 to 41 |
| **All** | 216 to 289 | 188 to 210 |

The guess was that wrong guesses of each row's shape cost most of the packing. But sorting the rows and copying their keys cost about half of what is left. With AVX2 the gain is 6 ns, or 1% of the
hour's core-seconds, for 135 more lines. A loop of the hash for each range of lengths (653d9efd) gained nothing.

## A tenth

Twelve hours in a row on 32 hyperthreads of Zen 3, a second apart and unchecked. The last four were profiled. Times are in milliseconds.

| Hours | Wall | Outside the worker | Prepare, begin | Read | Join | Commit | Codes | Write | Core-seconds: worker; nodes |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 888 | 51 | 65 | 283 | 377 | 39 | 37 | 42 | 8.9; 9.2 |
| 2 to 7 | 472 to 607 | 40 to 49 | 28 to 42 | 65 to 101 | 194 to 308 | 30 to 67 | 35 to 58 | 26 to 40 | 1.9 to 2.7; 5.2 to 8.9 |
| 8 to 12 | 324 to 456 | 37 to 44 | 29 to 38 | 64 to 92 | 116 to 153 | 30 to 84 | 19 to 34 | 25 to 40 | 1.9 to 2.3; 2.8 to 3.9 |

The worker is warm by its second hour, and the nodes only by their eighth. Then the launcher and front, preparing, the commit, fetching codes and the flushed output take 0.15 s, in many steps of a few
milliseconds: one load flushes about 15 times in a row. Its 4.7 core-seconds would take another 0.15.

Starting three fewer processes in the launcher (7d59bc09, removed) took a command from 66.5, 62.0, 64.5 and 61.8 ms to 68.0, 61.5, 60.0 and 58.9, which are medians of 40 in turns. It made the script obscure.

## What the worker made needless

Commands with `--local`, in turns, on busy cores whose speed flipped by a factor of two. Seconds, and then core-seconds.

| Variant | Input | With | Without | |
|---|---|---|---|---|
| A second set of flags for two cores | 2.6 million rows; median of 3 | 4.1; 4.7 | 4.0; 4.8 | deleted |
| `Rehearsal` | 8.3 million; median of 5 | 3.7; 11.3 | 4.0; 12.2 | deleted |
| Every preload | 1,000 rows; the same | 1.04; 2.0 | 1.21; 1.9 | deleted |
| No uncommon traps | 8.3 million | 3.7; 11.3 | 4.0; 12.1 | deleted |
| Native reflection | 8.3 million | 3.7; 11.3 | 3.8; 12.2 | deleted |
| The quick compiler alone for small inputs | 2.6 million, two cores | 4.0; 4.8 | 5.6; 8.0 | kept |
| A small young space for `decode` | 8.3 million | 7.4; 16.3 | 8.6; 18.3 | kept |
| Less inlining | A worker's first two hours, on 32 quiet threads | 40, 24 core-seconds | 44, 27 | added |

The five runs behind 3.7 s ranged from 2.5 to 4.4 s, so only the preloads showed a gain, of 0.1 to 0.2 s. A command with no worker now pays that. 30756200 removes them.
The same trial on 32 quiet threads was lost to a mistake in its script, so the flags for allocation buffers were not tried, and stay.

Outside the phases, a checkout's checksum of its sources took 25 ms, and is now skipped until a file is touched. Starting threads one by one took 15% of the commanding thread's time in a
tenth of an hour, and they now start each other (e007addc). The front's JVM [now starts beside the command](start-up.md#the-front).

## What is left

- A worker's first two hours cost 44 and 27 core-seconds, and `--local` is always a first. That is compiling, plain code and fresh memory. A worker has no [head start](start-up.md#one-counter-and-32-threads), which might spare its first load half a second.
- No string is sent until all are read. On one machine the cores are busy meanwhile, but on many the nodes idle.
- `SpellingScan` and `Twins` each pass over every row. Long keys are copied five times, and miss the cache twice.
- Ids of mixed lengths take the library's hash and a general packing loop: 26 ns a row for integers, and 41 for the mixed hour, against 10 for UUIDs.
- The benchmark's URLs had 200 bytes until 73798fdf, though it said 300.
- A dictionary page's entries are hashed and packed for each row, where once would do.
- A request to decode names each code and its shard, 9 bytes, where an export could name ranges.
- Marking a decode's codes takes 40 ns a row, in atomic changes.
- Spark could use the kernels.
