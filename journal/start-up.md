# A cold JVM

**Problem.** The hourly load is timed from the command's start, and the aim is about two seconds. With no cache of classes at all, not even the JDK's own, a load of 1,000
Parquet rows took 0.80 s and 2.5 core-seconds, nearly all of it loading classes and setting up libraries.

All figures are from one 32-core machine that had other work on it, so differences under 10% mean little.

| Step | Measured on | Before | After |
|---|---|---|---|
| From no cache at all to one trained on a real cluster | the 1,000-row load, with the steps below in place | 0.80 s | 0.40 s |
| picocli compiled from its sources | a command that stops after reading its options | 0.20 s | 0.15 s |
| Netty and Jackson set up on spare cores; Snappy's library unpacked by the build | the 1,000-row load | 0.48 s | 0.40 s |

**picocli.** The first cache hardly helped. `-Xlog:class+load` showed picocli still coming from its jar: it is Java 5 bytecode, which
JDK 25 leaves out of the cache. Compiling it in the launcher's build fixed that, but gained less than hoped. What remains, about 0.08 s,
is mostly the proxies behind annotations, which aren't cached either. Building the options by hand would remove them, at the cost of
readable commands.

**Three caches.** The JVM loads every cached class at start. One cache for all would put Ratis and Parquet into each of 1,000 small
nodes, so clients, voters and small nodes each have their own. A small node, one of 100 after a load, held 44 MB (PSS).

**The writer's heap.** Encoding 41 million known rows, mean of 4 runs each, one setting after another, under a heavy and changing load:

| Flags | Wall | System time |
|---|---|---|
| Parallel collector, huge pages, heap starting at 25% of memory (run first and last) | 3.0 s, 2.6 s | 2.0 s, 2.1 s |
| heap starting at 10% | 3.3 s | 4.0 s |
| heap starting at 1.5% | 3.5 s | 4.0 s |
| no huge pages | 5.4 s | 4.3 s |
| G1 | 3.2 s | 2.3 s |
| no cache of classes at all | 4.9 s | 8.7 s |

The large first heap costs a small command 0.03 s, and was kept. G1 against the parallel collector is not settled by these runs.

**Rebuilds.** Overwriting jars under a running node can crash it, and a build inside Maven's own folders would disturb the tests that call
the launcher. So each state of the sources gets its own folder, named by a checksum of their contents (0.01 s), and processes hold a
shared lock on theirs. Times of files were not used, because copying a tree to another machine changes them.

Before 0.5.0, with the cache, a whole `load` of 1,000 Parquet rows with `--out` took 0.40 s (32 cores, partly busy; mean of 10 runs).
Once workers ran most commands, the setting up on spare cores [was deleted](writer.md#what-the-worker-made-needless).

## The front

A command that a worker ran took 80 ms more than the worker did, on four busy cores: 27 in the launcher, 45 to start the front's JVM, and 7 to end it.

| Option | Verdict |
|---|---|
| A front in the shell | Bash has no Unix sockets, and would lose [the exact answer about signals](signals.md). Not built |
| **The worker begins while the front starts** | Chosen: 80 ms became 30. Of those, 13 are a checkout's look at its sources |

The launcher leaves an empty file, the *offer*, in a folder that the worker watches. Once that process has become Java, the worker reads its arguments from /proc, as it did all else.
Whoever deletes the offer runs the command, which replaces the handshake that let a front give up on a paused worker. Streams, and the question before a commit, wait for the front.

Each phase also started its own threads. A process now has one pool, and a worker keeps it for two hours. That gain was not measured apart.

A command of over 5 s took 0.3 s to exit, since the JVM waits so long for a thread in a native call, and the watcher of signals was in one. A command's now sleeps there only after 100 s.

## A large load with no worker

The cache's method profiles work: the compiler's log shows most hot loops going from the second tier straight to the fourth. But about 1,000 methods are optimised in one run, loops mostly twice,
and on four cores a phase's loops wait up to 0.6 s for their turn. A further 0.7 s pass before the first row is read, and Jackson takes 0.08 after the last.

b1b9dd48 prepared the vectors, rehearsed the loops and set Jackson up while the command started. For 31 million rows on four busy cores, two runs each in turns, it took 6.6 and 6.8 s against 5.4 and 6.4,
and 21 core-seconds against 13 to 16. It was removed. Training on compressed pages changed nothing in the log.

## One counter and 32 threads

On 32 hyperthreads of Zen 3, a standard hour with `--local` cost its writer 56 core-seconds, against a worker's 15. A profile by tier showed **18 to 23 of them in the quick compiler's code**, 13 to 16 in optimised code,
5 to 8 in the compilers, 2.5 in the interpreter and 2.4 to 8.7 in page faults. `Partitions.blocksBetween` alone took 1.5 to 2.9, for a few million turns of a trivial loop.

Until a loop is optimised, each turn adds to a counter that all threads share, and that line moves between the cores' caches. So each loop stops the whole process for as long as its compiling takes, one loop after another.
Four cores had never shown this. And the worst loops were those that the training never made hot, since it had no Snappy, no dictionary pages and few blocks.

The same hour, all of whose strings were known, unchecked, in turns:

| Variant | Seconds | The median's core-seconds |
|---|---|---|
| As it was | 3.02, 3.21, 3.23 | 56 |
| `AOTCompileEagerly` | 4.38, 4.40, 4.53 | 58 |
| `-Xbatch`, so that threads wait for the compiler | 4.28, 4.42, 4.50 | 49 |
| 18 compiler threads from the start | 3.44, 3.44, 3.44 | 52 |
| No compiling of running loops | 8.72, 9.12, 9.22 | 241 |
| No profiles from the cache | 3.88, 4.05, 4.24 | 84 |
| The quick compiler alone, which needs no counters | 2.78, 3.03, 3.39 | 54 |
| No uncommon traps | 2.96, 3.00, 3.36 | 54 |
| No delay for methods that were cool in training, or for a long queue | 2.82, 2.92, 3.17 | 52 |
| Preparing the vectors from the first row | 3.13, 3.19, 3.33 | 59 |
| 2.4 GB of pages touched ahead | 3.00, 3.08, 3.09 | 55 |
| **A wave rehearsed and Jackson set up, on idle cores** | **2.66, 2.69, 2.69** | **43** |
| That, the vectors and the pages | 2.77, 2.90, 3.16 | 49 |

So `HeadStart` now rehearses pages, the scans of values and a wave, each on one thread, for a load of 512 MiB or more on 16 cores or more. Those two limits are guesses between the sizes that were timed.
The training does the same, so that every process has profiles of those loops. No classes that it sets up wait for each other in a circle, by a search of their bytecode, but for two sets of Jackson's that have one way in.

Fresh hours against 100 million strings then took turns on that kind of machine, with every code checked (`bin/bench hourly --dictionary 100000000 --load-arg=--local`). c6350fba is the old build.

| Variant | Seconds | The writer's core-seconds | Medians of prepare; read; join; codes; write |
|---|---|---|---|
| Old | 4.16, 3.63, 4.12 | 64, 56, 62 | 0.34; 1.13; 1.14; 0.28; 0.59 |
| The rehearsal in training alone | 5.08†, 3.40, 3.76 | 55, 50, 55 | 0.28; 0.93; 1.22; 0.23; 0.47 |
| **And in the load (kept)** | **5.95†, 3.30, 3.61** | **42, 42, 46** | 0.42; 0.71; 1.00; 0.20; 0.37 |
| And no delay for methods that were cool in training | 6.32†, 3.31, 3.64 | 42, 40, 45 | 0.43; 0.74; 1.03; 0.19; 0.37 |
| And no uncommon traps, which the vectors can't bear | 3.13, 3.51, 3.38 | 39, 45, 42 | 0.47; 0.78; 1.04; 0.18; 0.36 |

† Three hours in a row spent 1.9 to 2.5 s writing their codes, with the usual core-seconds, so presumably they waited for the disk.

It saves nearly a third of the writer's work, and 0.3 and 0.5 s in the two rounds with no such wait. Preparing is 0.1 s slower, probably since the compilers are busy. **The aim of 2.5 times DuckDB's speed, or 2.1 s, is missed.**
About 0.9 s go before the first row and after the last, and the rest takes 2.3 s where a warm worker's takes 1.3: its code is plain, its memory fresh, and some is still being compiled.

The training reaches workers too. In two runs each of a tenth, in turns and checked, a worker's first hour took 0.77 and 0.70 s, against 0.99 and 0.95. The next three took 0.36 to 0.56, against 0.42 to 0.53.
With no delay for cool methods in any process they took 0.40 to 0.55, so that is not why [nodes warm up slowly](writer.md#a-tenth). A third run, and a profile of those nodes, did not fit in the time.
