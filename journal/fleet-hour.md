# Halving the hour on a fleet

## The problem

The same rows cost 36 core-seconds on one machine and 325 on 250, where the hour takes 2.7 s. [Most of that](many-workers.md#the-last-run-at-c64d2abd) is waiting for the slowest machine, and for cold code.
`bin/bench fleet` shows a fleet's costs on eight cores: four nodes each get the strings, the rows and the 4,000 small pieces that one of 250 has.

Unless another machine is named, figures are from eight cores of a shared Xeon whose other cores were all busy, with every code checked. One run can differ from the next by a fifth.
So most changes were compared between the nodes of one cluster (`--each-node`), which meet the same noise, and differences of under a twentieth mean nothing.

## The first look

The first build had early moves, shared slices and a short rehearsal. Each column is one run of 10 hours to warm up and 12 that count, and two of each mishap.

| | f77c00bd | The first build | Target |
|---|---|---|---|
| A healthy hour, s | 0.64 | 0.71 | |
| A node's mean core-seconds | 0.79 | 0.81 | 0.45 |
| A node that runs an eighth of the time, times the usual | 2.9, 2.5 | 1.3, 1.7 | 1.5 |
| A node frozen; the leader, s | 1.8, 1.6; 2.0, 1.7 | 1.3, 1.0; 1.7, 1.4 | 2.0 |
| A node killed; the leader, s | | 1.3, 1.1; 1.5, 1.3 | 2.0 |
| The first hour after a restart, times the usual | 4.5, 5.1 | 3.0, 2.9 | 1.5 |

So early moves worked, shared slices gained nothing that showed, and the rehearsal did half of its job.

## On an idle machine

This is `bin/bench fleet --warm-up 4 --hours 12 --repeats 2 --gap 700` on eight cores of an idle EPYC, three runs each in turns, with every code checked. No healthy hour had a strike.
f7c514d6 is the first build, whose nodes cost what f77c00bd's do. At 90d0f299 the rig's writers also reconnect before the first hour.

| | f7c514d6 | 90d0f299 |
|---|---|---|
| The median hour, s | 0.81, 0.71, 0.66 | 0.60, 0.55, 0.56 |
| A node's mean core-seconds | 0.71, 0.70, 0.66 | 0.52, 0.51, 0.50 |
| A node that runs an eighth of the time, times the usual | 0.8, 1.2, 1.2 | 1.2, 1.4, 1.1 |
| A node frozen, s | 0.73, 0.78, 0.80 | 0.65, 0.62, 0.60 |
| The leader frozen, s | 1.56, 1.55, 1.59 | 1.44, 1.58, 1.50 |
| The first hour after a restart, times the usual | 1.7, 1.7, 2.6 | 1.5, 1.8, 1.4 |
| Its core-seconds, on a node | 2.9, 2.6, 3.0 | 1.0, 1.1, 1.0 |

116a7fae has the longer gathering of pieces and the longer rehearsal. Its three runs were on another machine of that kind, and not in turns with these.

| | 116a7fae |
|---|---|
| The median hour, s | 0.67, 0.53, 0.52 |
| A node's mean core-seconds; in the median hour | 0.51, 0.44, 0.47; 0.50, 0.42, 0.44 |
| A node that runs an eighth of the time, times the usual | 1.1, 1.2, 1.3 |
| The first hour after a restart, times the usual | 1.4, 2.1, 1.7 |
| Its core-seconds, on a node; of which compiling | 1.1, 1.2, 1.0; 0.40, 0.38, 0.37 |

That missed two of the goals, each in two runs of three. The first hour got no cheaper, and over a third of it was still compiling. One such hour had a strike.

The next build had [a truer rehearsal](#what-the-rehearsal-still-missed), and the first of [the changes to small pieces](node-keys.md). It is dde8f72d's first commit on 933bb7d0, with `--mishap slow,restarted`, and not in turns with an older build.
Three rigs ran side by side on one idle EPYC, and then one alone, which shows that they disturb each other. Every code was checked.

| | Side by side | Alone | Goal |
|---|---|---|---|
| The median hour, s | 0.52, 0.44, 0.47 | 0.44 | |
| A node's mean core-seconds | 0.465, 0.446, 0.444 | 0.422 | 0.45 |
| A node that runs an eighth of the time, times the usual | 1.23, 1.35; 1.38, 1.17; 1.43, 1.07 | 1.37, 1.19 | 1.5 |
| The first hour after a restart, times the usual | 1.15, 1.17; 1.49, 1.30; 1.22, 1.13 | 1.35, 1.37 | 1.5 |
| Its core-seconds, on a node; of which compiling | 0.67 to 0.93; 0.18 to 0.32 | 0.76, 0.87; 0.22, 0.29 | |

## Early moves

In a load of several parts, the leader asks each node for its pace every 25 ms (`Lookout`). A node that is silent or far behind for 100 ms, or for as long as the move would take, gets a strike if its stand-ins have everything in memory (`EarlyMoves`).
No stand-in is judged, and at most an eighth of the nodes are avoided ([or eight](#1000-nodes)), so strikes can't cascade. The simulator's storms reach such moves (`WORK_MOVED_EARLY`), in 26 seeds of 200, and its drill of erasures, imports, renames and restores has loads of two parts.

The aged rig had no strike in 14 healthy hours, on a host that was six times overloaded: `bin/aged-hour --nodes 8 --shrink 100 --writers 8 --kinds usual,uneven --cache 0 --node-cache 3072`, at 116a7fae.

The rule doesn't help workers that share files. They contribute to one part, so the leader hears of them only once all have delivered. An idle worker now repeats a slow one's batch once that is 100 ms past twice the usual time, where it had waited
for a second past three times. That was not timed. Nor can anyone stand in for a slow worker that reads its own files.
While other programs took half of the rig's cores, 3 of 20 hours with no mishap had a strike. Those nodes were probably behind indeed, and it cost time only.

## The first hour

| Found | How | Change | Gain |
|---|---|---|---|
| The first search checked every index run that the node had found on its disk | A third of that hour's samples | The node checks them while it is idle | 4.4 core-seconds to 2.7, with the next two rows |
| That check ran in the interpreter for 2 s | The compiler's log. A method with a profile from the training run skips the quick compiler, and waits for the optimising one, whose queue was long | `-XX:-AOTReplayTraining` on two cores | Not alone. In later hours none: 0.80 against 0.78 |
| The rehearsal left 8,000 methods in code that gathers no profile, because the compiler's queue was long. Real hours then compiled them twice more | The same log | `Tier3DelayOn`, and the rehearsal waits for the compiler between its loads | Interpreted and unoptimised code fell to 3% of a node's samples |
| Its shards were too small for tagged pages or scattered hits | Reading | It has one shard of 800,000 strings | Not alone |
| A thousand handshakes | The profile | Workers connect between loads, and so do the rig's writers now. This changes the benchmark: `--connect-late` is the old way | 2.9 times the usual to 1.7, with all of the above |
| Each writer that waited for the witness woke all the others | 9% of the leader's samples, in the commit | Waiters wake only the keeper. Relays spare a real fleet most of this | Not timed alone |

A wrong guess was to lower both compilers' priority after the rehearsal. Code that had been thrown away then stayed in the interpreter. Only the optimising compiler gives way now, which [gained 0.14 s on real machines](many-workers.md#two-last-questions).

### What the rehearsal still missed

These came from the compiler's and the collector's logs of one first hour, on a busy EPYC. They were timed only together: a node's compiling in that hour fell from 0.40 core-seconds to 0.20, and all of its work from 1.16 to 0.87.

| Found | Change |
|---|---|
| The rehearsal had a subclass of the scheduler, to keep its lines out of the log. The first real call threw away all code that had asked the time | It has the real class, with other threads |
| Dozens of the search's methods were compiled at the first real search. HotSpot drops a queued method that has not run for 50 ms, and the rehearsal stood still while it waited for the compiler | `TieredCompileTaskTimeout` |
| The rehearsal's garbage set off a marking in two nodes of three, for 75 core-ms. The JVM then checks each compiled method at its next call, for 35 more | A collection, and one small load after it |
| Idle threads end after 5 s, and the heap shrinks | On two cores both stay |
| A small offer woke a thread, only to be queued. A small wave woke one for each node | The network's thread queues it. A thread is woken for each 256 KB |

The rehearsal's disk is still not the real class, and its code is compiled again in the first hours.

**Workers** had rehearsed only a plain `load` into 32 shards. On three machines that one busy Xeon played, their first hour took 2.57 s against 1.25, and 3.9 core-seconds against 1.3.
Now a worker also plays both ends of `--on-workers --own-files`, with 512 shards, and crowds of writers. With half of the strings, on a busy EPYC, the first hour then took 0.55 s against 0.37, and 0.88 core-seconds against 0.48.

## The compiler's flags on two cores

[The earlier flags](hour-at-scale.md#the-compiler) made a node compile early, little and once, since it did so during its loads. With a rehearsal each of them loses.
Each group of rows is one cluster, and each figure a node's median over 10 to 14 hours.

| A node | Core-seconds | Of which compiling |
|---|---|---|
| No traps, as before | 0.99 | 0.13 |
| **Traps** | 0.87 | 0.10 |
| One trap for each method | 0.86 | 0.13 |
| | | |
| Traps, and half the inlining as before | 0.80 | 0.06 |
| **The usual inlining** | 0.70 | 0.06 |
| | | |
| Thresholds an eighth as high, as before | 0.62 | 0.09 |
| The usual thresholds | 0.68 | 0.08 |
| **The usual thresholds, and the rehearsal played twice** | 0.60 | 0.04 |

Without traps the compiler also gives up intrinsics that need them. Each copy from the cache called `Array.getLength` through JNI.
Low thresholds compile code that runs 50 times an hour, for 4 ms a method and no gain.

**Without a rehearsal the new flags lose.** In one cluster with rehearsals off, hours 2 to 8 cost a node 14.0 core-seconds with them, and 8.5 and 9.3 with the old ones. So a node that has too little memory to rehearse keeps the old flags.
The launcher can't know the other two cases, a small cluster and a load that comes during the rehearsal. Those pay that price in their first hours, and gain in later ones.

Workers on two cores get the same flags, and no vectors: all of a fleet's workers took those up in the same hour, for 1.6 core-seconds each. Their hours were not timed.

## A node's share

These are shares of a warm node's samples, before the changes below. No method has over 3%, apart from copying pages out of the cache, which has 8%.

| Stage | % |
|---|---|
| The first search: probing runs; comparing strings | 9; 13 |
| The second search | 7 |
| Opening 4,000 pieces, merging them, and answering | 10 |
| Staging and copying | 8 |
| Merging packs; merging runs; warming the cache | 8; 5; 2 |
| 500 calls: sockets, TLS, codec and dispatch | 15 |
| The compiler; the collector; all else | 12; 1; 10 |

| Change | Why | Gain |
|---|---|---|
| A crowd's pieces gather for up to 300 ms and 32,768 strings a shard, from 150 and 8,192 | A shard was searched three times or more, and a search for a quarter of its keys reads half of its index | Not timed alone |
| A hit is compared in one step | It was located twice and copied once, whenever its writer had other shapes | Those steps were 3% of the samples |
| Tables of shapes are found by a checksum, and share their shapes | Each piece's table was hashed twice, a byte at a time | 1% of the samples |
| A node merges its hours' packs once it has 8 to 12, by its id | All nodes merged in the same eighth hour | The worst hour's mean falls from 0.6 core-seconds more to about 0.15. The total is the same |

| Weighed, and not built | Why not |
|---|---|
| Small pieces with no table of shapes | The worker would unpack what the node no longer does, and send 37% more. That moves the cost out of the rig's sight |
| Leaving files of 5 MB unmerged | It puts the same merges off until after any benchmark |
| Planning no reads when all is cached | 2% of the samples, and a wrong guess costs a read for each hit. [It was built later](node-keys.md#planning-reads) |
| Telling the node how many writers to wait for | It changes the protocol. Their pieces come about 1 ms apart, so a gap of 10 ms tells as well |

## One machine is no faster

None of this touches a lone writer's large pieces. In turns on an idle EPYC, three runs of five standard hours had medians of 1.34, 1.95 and 1.37 s at f77c00bd, and 1.34, 1.38 and 1.33 at 7d71e969, for 32 to 37 core-seconds. Five times DuckDB's speed needs about 1.0 s and 25.

After the nodes' later savings it is still no faster. With 100 million strings, f77c00bd's medians were 1.51, 1.27 and 1.32 s, and b1d08c99's in turns with them 1.37, 1.41 and 1.28, for 30 to 44 core-seconds and 30 to 34. Their worst hours took 2.8 and 2.4 s.

**What stands in the way** is that no pass is large. This is a tenth of the standard hour at 116a7fae, on the busy Xeon, in hours 4 to 8. The worker has half of the core-seconds at full size.

| The worker | % | A node | % |
|---|---|---|---|
| Snappy | 17 | Probing runs, in both searches | 12 |
| Reading the file, with its checksums; taking values | 7; 5 | Comparing hits | 8 |
| Finding repeats, which misses the cache | 10 | Unpacking, hashing and answering | 9 |
| The rule; hashing; packing; slots | 3; 4; 3; 3 | Staging and copying | 10 |
| Sorting and cutting pieces | 13 | Saving, checking and merging runs | 10 |
| Spreading and writing codes | 7 | Sockets and codec | 13 |
| The compiler; all else | 8; 20 | The compiler; all else | 18; 20 |

Removing the largest row of each side would save about 15%, and 30% is needed. The [floors](node-hour.md#stages) of 16 ns a row and 31 ns a key come to under 3 core-seconds, but they leave out R4's second search and read-backs, and two of three replicas' upkeep.
So the next step is a design that does less, and not tuning. The likeliest is an index that one replica merges and the others copy. That was not tried.

A later profile agrees. At dde8f72d, with a fifth of the hour on eight busy cores of an EPYC, a warm worker took 2.2 core-seconds, or 134 ns a row. Snappy had 17% of that, filling slots 12%, ranking 12%, reading the file 9%, and spreading and writing codes 9%.
In its first load, 30% of the worker's samples and over 40% of the nodes' were compilers or code that was not yet optimised. A writer that spills by hash was not built. [One wave](first-load.md#three-changes-in-turns) had gained 2 s at best, and merging waves costs the nodes [a twentieth](node-keys.md) of that load.

The first load, `--local`, 20,000 files, decode, export and pinned reads were not changed, and [their causes](other-inputs.md#what-stops-the-rest) stand. Rehearsals don't help those benchmarks, whose clusters are new and small when their processes start.

## The question for a real fleet

The rig met its goals in one run alone on an idle machine, and in two of three runs side by side. It can't answer this: **on 250 real machines, whose processors differ by up to twice, what sets the hour's time once slow nodes' work moves early and every process is warm?**
The rig has four equal nodes and no network, so it shows neither the slowest of 250 nor the all-to-all traffic. The smallest cluster that answers it is the brief's own, 250 machines of two cores and one for the command, in turns with f77c00bd.

## What 250 machines showed

These are two turns of dde8f72d, with every code checked. The machines' traffic goes through tunnels that use their own cores. Hours began about 5 s apart.

| | Seconds (strikes) | Core-seconds: nodes, workers |
|---|---|---|
| The first load | 42 (1) | 3,920, 2,240 |
| Ten hours | 2.17 (2), 1.93 (1), 2.03 (7), 1.99 (2), 1.50 (1), 2.06 (2), 1.72 (1), 1.81 (2), 1.51 (1), 1.63 (1) | 106 to 147, 72 to 106 |
| The first after a restart, and nine more | 3.35; 2.17 (2), 1.90 (3), 1.41, 1.59 (3), 1.73 (1), 1.90 (2), 1.64 (3), 1.88 (3), 1.46 (2) | 242, 130; 135 to 198, 74 to 128 |
| A node frozen; killed; the leader frozen; killed | 1.46; 2.29; 3.25; 2.42 | |
| f77c00bd: the first load | 54 (2) | 6,560, 4,620 |
| Its twenty hours, with no strike | 5.54, 3.26, 2.61, 2.21, 2.32, 2.06, 2.31, 2.16, 2.04, 2.27, 2.13, 2.32, 2.12, 2.15, 2.29, 2.04, 1.90, 2.00, 2.77, 1.84 | 161 to 426, 72 to 198 |

f77c00bd had one turn on the same machines, after those two. The medians are 1.85 s and 225 core-seconds, against 2.19 and 266. So these hosts were quicker than those of its earlier 2.7 s, and the gain is a sixth, not a half.

Three more hours had the timeline's recorder, which slows them. This is the quickest, in milliseconds from the command's start.

| Phase | A tenth had finished | Half | 90% | The last |
|---|---|---|---|---|
| Begin | 161 | 177 | 193 | 214 |
| Read | 220 | 250 | 276 | 487 |
| Search | 625 | 770 | 883 | 1,324 |
| Stage | 817 | 906 | 1,002 | 1,379 |
| Offer | 1,121 | 1,206 | 1,219 | 1,247 |
| Commit | 1,433 | 1,452 | 1,465 | 1,476 |
| Codes | 1,567 | 1,602 | 1,638 | 1,658 |
| Write | 1,589 | 1,625 | 1,664 | 1,733 |

**All-to-all pieces are not the limit.** The usual machine has sent its pieces by 0.4 s and searched by 0.6, and the cores are idle for 55% of the hour. It then waits for a few slow machines, as a node and as a worker.

| Found | Change |
|---|---|
| The same machines were slow for ten minutes, across a restart. One had a strike in 18 of the 23 healthy hours, and five others in three to five. Their workers used 1.5 to 2.7 times the median's processor time | [Loads start without them](#slow-nodes) |
| Strikes came at 1.0 to 1.35 s, when those nodes had nearly finished. The leader counted each look as 25 ms, though answers through busy relays take longer | It counts the real time, up to three pauses |
| Nodes with only their staging left got strikes, up to six at once. Their time left was guessed from the load's age, which includes the wait for a slow worker. Writers then fetch those codes by string, which is probably why that took 250 ms in such an hour, and not 150 | It is worked out from the node's own pace |
| A move took 350 ms from the strike to the majority, where the rule allowed 130 | The rule allows 230 |
| After a restart, nodes met their neighbours only in the first hour | They connect when they have rehearsed |
| The command asked for the newest version twice, with nothing else going on | It does so while the workers choose and write |

**The frozen leader** was replaced after 0.47 s. The writers found the new one 0.37 s later, and it passed over the old one's node after 0.26 more. Staging and the commit took 0.70, telling the writers 0.26, and the codes 0.33. No step was changed.

### 1,000 nodes

The same machines then ran four nodes of `1g` each, with 4,000 shards and 300 million strings, at dde8f72d. Such nodes don't rehearse. The first load took 31 s, with 38 strikes.
f77c00bd did not finish that load on these machines, since a node was silent for 5 s. So there is no older figure in turns.

| Hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 13.6 | 10.3 | 14.6 | 8.4 | 5.8 | 6.0 | 6.7 | 5.3 | 6.1 | 6.1 | 4.5 | 5.4 |
| Strikes | 14 | 4 | 99 | 95 | 37 | 84 | 120 | 89 | 34 | 94 | 39 | 49 |
| The nodes' core-seconds | 1,335 | 1,282 | 1,076 | 949 | 647 | 726 | 867 | 828 | 584 | 650 | 534 | 540 |

In the last hour nodes and workers used 650 core-seconds, which is 1.3 s of every core before the tunnels' share. The leader, which shares its two cores too, lost the lead in the first load and again in the first hour.
**Early moves misfired.** The logs' ends show them in bursts over two seconds, and each has all writers send and report again. Hours 5 to 12 cost the nodes 650 to 870 core-seconds with 84 strikes or more, and 530 to 650 with under 50.
The guess had been that an eighth of the nodes is a safe limit. But when all are short of cores, many are behind at any moment. Now a load makes at most eight such moves, and none while more than eight nodes are behind.

### Slow nodes

`SlowNodes` keeps one number for each node: how much longer than the median node it searched for as many keys, averaged with the loads before. The slowest sixteenth start the next load with a strike, if they were at least 100 ms and a half late.
Each stand-in then has about an eighth more to search, and the slow machine's worker has its cores to itself. An avoided node shows no pace, so its number fades, and it is tried again within about 25 loads.

**The hours of a benchmark are seconds apart, and real ones an hour.** The gain holds only for machines that stay slow from one load to the next. Those here did for as long as they were watched, probably because their hosts were full.
Where slowness passes sooner, the rule costs some stand-ins an eighth more, and gains nothing. A new leader starts with no memory.

On the rig, with relays forced on four nodes and a busy host, five hours with a node that ran an eighth of the time took 1.68, 0.37, 0.29, 0.50 and 0.57 s, against the usual 0.54. The first shows a cost: another node was being avoided, which left no room for an early move.
Real clusters of over 32 nodes always have that room. The simulator started 7 loads so in 300 seeds, and `EarlyMovesTest` has a script.

| Weighed, and not built | Why not |
|---|---|
| A trial of the processor as the load begins | Writers send 70 ms later, and it would compete with their reading |
| Fetching ordinals before the commit, and adding each shard's offset in the writer | It would take the 130 to 300 ms of fetching codes off the path, and is the next thing to try. But the node's proof that a segment was committed would move to the writer |
| Ending a node's gathering sooner | The usual node's search is not on the critical path |

### With those changes

3ba6d11a had one turn on the same machines, after the others, with every code checked. It has the changes above, but not the limit of eight moves.

| | Seconds | Core-seconds |
|---|---|---|
| The first load | 35 | 5,930 |
| Twenty hours, with no restart | 1.38, 1.77, 1.85, 1.48, 1.75, 1.47, 1.27, 1.43, 1.33, 1.57, 1.97, 1.38, 1.28, 1.84, 1.25, 1.36, 1.69, 1.43, 1.35, 1.53 | Nodes 95 to 154, workers 58 to 116 |
| Their median; the worst | **1.45; 1.97** | 193 |
| A node frozen; killed; the leader frozen; killed | 1.52; 2.16; 2.87; 1.84 | 224; 221; 303; 180 |

That is two thirds of f77c00bd's median. The goal for the worst hour is met, though no restart was among these. The goals of 1.2 s and 180 core-seconds are missed, and so are the 2 s for a killed node and a frozen leader.
Each hour had 14 to 21 strikes. Up to 15 of them are the slow nodes that it began without.

The usual node has still searched by 0.6 s, and offers end at 0.9 to 1.2. In the slow hours, fetching codes took 0.35 to 0.79 s, which was not traced. There are two guesses.
The leader was itself a slow machine, and nodes fetch the new version from it. And a late strike has writers fetch codes by string. [The timeline](where-the-time-goes.md#after-the-changes) has the phases.

After a restart of every process, and with every rehearsal finished, the same cluster's hours took 3.05, 1.96, 1.74, 1.51 and 1.60 s. So the first takes 2.1 times the usual, where the rig shows 1.1 to 1.5.
It cost the nodes 211 core-seconds and the workers 156, against about 120 and 75. The command's first step took 0.48 s in place of 0.07, and a new leader knows no slow nodes. The workers' extra time was not profiled in that turn.

d236f994, which has the limit of eight moves, then ran as 1,000 nodes, with every code checked. Its first load took 30 s.

| Hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 12.1 | 7.1 | 7.7 | 5.8 | 6.8 | 6.1 | 5.3 | 5.3 | 5.2 | 5.4 | 5.2 | 5.2 |
| Strikes, with the nodes that it began without | 34 | 31 | 5 | 25 | 62 | 25 | 62 | 25 | 54 | 25 | 62 | 59 |
| The nodes' core-seconds | 1,428 | 1,211 | 915 | 803 | 690 | 625 | 578 | 857 | 582 | 630 | 523 | 529 |

The median fell from 6.1 s to 5.6, and the last six hours' from 5.7 to 5.2. That is one turn each, and `SlowNodes` came in between too, so neither change's own gain is shown. The goal of 3 s is far off.
**What stands in the way** is four cold nodes on each pair of cores: the last hours' 645 core-seconds are 1.3 s of every core, before the tunnels' share, and the leader has the same crowded machine. In five hours the command's first step took 1.3 to 2.7 s, which was not traced.
A thousand machines with a node each were not tried.

## Parts that share an output folder

The commit releases all parts at once, and a folder's log takes one entry at a time. Those that lost slept for a random time, which doubled with each loss. Now they go in the order of their numbers, and watch the log (`Turn`).
These are the slowest part's seconds of writing, with all workers in one process, on a busy host and disk. Each group of three is one process, whose first load is cold.

| Parts | At random | In order |
|---|---|---|
| 16 | 1.09, 0.92, 0.76 | 0.51, 0.39, 0.33 |
| 64 | 2.9, 2.4, 3.7 | 2.9, 1.3, 1.0; 2.1, 3.9, 3.5; 3.8, 1.5, 8.8 |

So it halves the time of 16 parts, and with 64 no gain is proved. The 8.8 s were not traced. A part waits for a missing one by the length of its own last try, which a crowd inflates.
A first design counted entries and not parts. An entry whose manifest was not yet there made it wait for one too many, and a cold load took 9.8 s.
250 parts published 10 to 19 entries a second, as each has about eight flushes in a row. Only one entry for all parts would end that.
