# The hour on many warm workers

## The questions

One machine of 32 cores can't hold 250 nodes and 250 workers with two cores each, and its loopback has no latency. So these need real machines:

1. What do a machine's 332,000 rows cost on warm workers with TLS, on 8 machines and on 250? The difference is the price of each pair of machines.
2. Which steps of the command grow with the number of workers?
3. The scaled-down aged cluster passes. Does the real one, at 30 billion strings on capped disks?
4. Was the tail partly our own? The grid sent every byte through the same few slow machines. Warm workers now reach up to 512 nodes directly, and a relay waits for a slow node. On one machine that changes nothing measurable.

[Scaling](../docs/scaling.md) has the machines and the command. Hours began 3 s apart. Core-seconds run until 2.5 s after the command, from each process's own counters.
The runs are not in turns with the old release, and each had other machines.

## 8 machines, at 34e9a0f5

With the full share of rows and strings on each, eight hours took 1.2 to 1.9 s. About 0.65 s of that was the cold command, so `--on-workers` now goes through a local worker too.
A machine spent 0.75 core-seconds in its node and 0.25 in its worker: already 2.5 times the goal, with no pairs to speak of. With 120 million strings a machine and capped disks, six hours
took 1.6 to 1.9 s. Two hours with codes on S3 went unchecked, because the store was wiped too soon.

## 250 machines

| | Commit | Seconds, hour by hour | Core-seconds of the last: nodes, workers | Strikes |
|---|---|---|---|---|
| 3 billion | bcf04cf9 | 4.8, 3.2, 2.7, 2.4, 2.9, 2.5, 3.1, 2.8, 2.2, 2.3 | 404, 90 | none |
| 3 billion | 764a676c | 5.4, 2.7, 2.2, 2.3, 2.3, 3.2, 3.3, 2.1, 2.4, 2.1 | 191, 71 | 1 in the first |
| 30 billion, capped | 764a676c | 6.4, 3.3, 3.5, 3.2, 2.5, 2.3, 2.0 | 258, 78 | none |
| 1,000 nodes | 764a676c | 13.3, 7.4, 7.7, 5.0, 4.6, 4.1 | 497, 122 | 3, 1, 1, then none |

| Other loads, at 764a676c | Seconds | Strikes |
|---|---|---|
| The first 3 billion (at bcf04cf9) | 50 (54) | 7 (18, and the leader lost the lead) |
| 30 billion, in four | 85, 68, 68, 69 | 6, then none |
| 300 million on 1,000 nodes | 31 | 98 |
| A node killed 0.4 s in; the leader, 0.3 s in | 3.3; 2.2 | 1; 6 |
| Codes to S3, with the leader's node and worker frozen 0.9 s in; the next, healthy | 6.9; 5.4 | 1; 0 |

**Pairs of machines cost little.** A warm machine spends 1.05 core-seconds at 250, and 1.0 at 8. We had expected pairs to be the larger part.

**Compiling was the largest cost.** In hours 11 to 13 of the first run the optimising compiler was still 38% of the nodes' samples and 28% of the workers'. The search was 21% of the nodes'.
[Nodes on two cores now compile early and once](hour-at-scale.md). With that and the other changes between the runs, the nodes' median fell from 332 core-seconds to 205.
Four nodes on a machine each compile the same code, and their hours were still falling after six.

**Half of the wall time waits for a few machines.** In the tenth hour 250 machines were busy at 0.6 s, 68 at 1.0 s and 3 to 7 from 1.2 to 1.8 s, when codes began to flow.
The host withheld 2.9 core-seconds from the worst machine, against a mean of 0.3. Those are too quick for the rule that moves work, and too slow for a goal of 1 s.

**45 days hardly read the disk.** A node held 6.8 GB, so the third that it serves fits its cache. The median node made 18 reads in an hour, after 564 in the first.

**One MinIO is the limit for shared outputs.** Writing and publishing 250 files took 3.1 s, against 0.1 on the machines' own disks.

**Cold nodes are still struck in a first load.** It costs time only. In the first run most strikes came in its first 3 s, while every writer was opening its connections.

## Without the relays, at 910aed06

These were other machines of the same kind, so the runs are not in turns, and the gain is that of all changes since 764a676c together. The other rows were not run again.

| 3 billion | Seconds | Core-seconds: nodes, workers | Strikes |
|---|---|---|---|
| The first load | 44 | 6,250, 3,960 | 2 |
| Ten hours | 2.8, 2.0, 1.8, 1.8, 2.0, 2.2, 1.8, 1.7, 1.8, 1.8 | 153, 98 in the last | none |
| Two more, with a profiler on a tenth of the machines | 2.3, 2.2 | 165, 93 | none |
| A node killed 0.2 s in | 2.0 | 174, 95 | 1 |
| Another, while the first had just restarted | 2.9 | 175, 87 | 2 |

The median fell from 2.3 s to 1.8, and the first hour from 5.4 to 2.8. Core-seconds hardly moved: what the nodes no longer relay, the workers now send.

**Why it is not 1 s.** In the tenth hour all machines were busy from 0.4 to 0.8 s, and again from 1.4 to 1.6 s, with codes. From 1.0 to 1.4 s only 35 to 41 were. The host withheld 2.2 core-seconds from the worst, against a mean of 0.26.
The machines also spent 156 core-seconds outside our processes, where their traffic is tunnelled and the sampler ran.

**Why it is not 100 core-seconds.** By the classes in 25 machines' stacks, a node's samples were 36% search, 24% staging, 13% compiler, 10% network and 4% index. A third of a worker's were still the compiler, in hours 11 and 12.
Search and staging alone are the whole goal. A piece has about 60 mixed ids, so little is shared between strings.

## Three more questions

5. Over a third of a machine's time goes outside our processes. How many packets does an hour take, and what does one cost there? Loopback has no such cost.
6. Which flags of the compiler suit workers and nodes on two cores? One machine's runs vary by more than the flags do. Here each set has 50 machines in the same hours.
7. A quarter of the shards makes pieces four times as long. Does that shorten the hour, or do the slowest machines decide it all the same?

They were put to one set of 250 machines. Each row is a new cluster, in this order, with every code checked. *Before* is 0be75d71, and *after* adds four changes, which were timed only together.

| | First load, s | Ten hours, s | Median | Core-seconds of the last: nodes, workers | The leader killed; a node frozen |
|---|---|---|---|---|---|
| Before | 53 | 2.95, 2.21, 2.23, 2.11, 1.92, 2.00, 1.92, 1.85, 1.86, 2.13 | 2.05 | 166, 120 | |
| After | 56 | 2.86, 2.30, 1.80, 1.97, 1.70, 1.60, 1.84, 1.73, 2.04, 1.70 | 1.82 | 169, 101 | |
| After, with 1,024 shards and five sets of flags | 48 | 2.64, 2.09, 2.14, 1.81, 1.98, 1.97, 1.74, 1.84, 1.87, 1.83 | 1.92 | 190, 69 | |
| Before | 54 | 3.71, 2.50, 2.37, 2.16, 2.07, 2.03, 2.49, 2.12, 2.10, 2.01 | 2.14 | 162, 120 | 1.96; 3.05 |
| After | 56 | 3.49, 2.40, 2.11, 2.14, 2.31, 2.05, 1.83, 1.75, 1.72, 2.03 | 2.08 | 169, 99 | 1.99; 2.56 |

That is two turns each, not three. The changes won 15 of the 20 pairs of hours, and 0.17 s on average. They lost 2 to 3 s in a first load, and the median hour's core-seconds rose from 290 to 293 and 305.

| Change | Why | Seen |
|---|---|---|
| A worker sends its strings as soon as it has read them, with the commit withheld (cfbe1fab) | All waited for the slowest reader, and for the command's word | All machines are busy from 0.2 s, where they were from 0.3 or 0.4. A slow worker's pieces now get searches of their own |
| One writer in 16 probes a late node at once, and the rest 0.75 s later. They hear of strikes from the leader (7465db8c) | 250 writers all probed the machine with the least time | Not alone |
| Connections tick together, and send no pulse after other frames (64a4cfc5) | A timer for each of 500 connections | Not alone |
| A worker's job ends with its last answer (8f60419b) | One more round of 250 calls | Not alone |

**5. Packets.** An hour's 4.3 s have 5.7 million TCP segments, counting the tunnel's own, and about 165 core-seconds outside our processes. But with no load at all there is a burst every 2 s, of 630,000 segments and
about 30 core-seconds, in which nodes and workers use nothing. So about 65 of the 165 are the network's own upkeep, and the hour's traffic costs about 100. Fetching codes is a million segments in 0.15 s, for a tenth of the bytes.

**6. Flags.** None of these was kept. Core-milliseconds of the median machine of 50, whose speeds differ, so that a twentieth means nothing:

| | First load | Hours 2 to 10, median | Of which the optimising compiler, mean |
|---|---|---|---|
| A node as it is | 27,200 | 710 | 99 |
| Thresholds a quarter as high again | 28,700 | 800 | 197 |
| Thresholds a hundred times as high, or more | 30,000 | 810 | 79 |
| The parallel collector | 26,800 | 780 | 106 |
| The serial one | 25,500 | 715 | 101 |
| A worker as it is | 17,400 | 300 | 76 |
| With a node's flags | 14,700 | 380 | 114 |
| With no vectors | 14,000 | 320 | 71 |
| With no vectors, no traps and high thresholds | 15,100 | 320 | 26 |
| With no optimising compiler | 12,200 | 295 | 0 |

What one set saves in compiling, it spends in running. A worker with no optimising compiler is level for ten hours, and would stay there, while the usual one goes on falling. On two cores vectors seem to cost a worker a fifth of a first load of mixed ids. That was not tried with UUIDs, where they gain most.

**7. Shards.** A quarter as many did not shorten the hour. That cluster's workers used about a fifth less, which the flags may share in, and its nodes no less.

**The slowest machine's own work is the hour.** In the samples, taken every 50 ms, the median machine has read, sent and searched by 0.6 s. The last ones are busy without a gap until 1.2 to 1.4 s, with up to half of their time withheld by the host,
or with a processor half as fast. They are other machines in each hour, so passing over the last hour's would gain nothing. The commit then takes 0.04 s, fetching codes 0.2 to 0.3, and the start and the writing 0.25 together.

## Two last questions

8. Fetching codes is a million segments for a tenth of the bytes. Is it quicker through relays, with an eighth of the messages?
9. On two cores, is the hour shorter if the compiler yields to it? Both are timed in turns, hour by hour, in one cluster.

These were other machines again. The way followed the hour's number, and in even hours the optimising compiler's threads were at nice 19. Hours 1 to 3, each way's first, took 3.24 s (codes), 2.58 (both) and 2.12 (direct).
Every code was checked through hour 9. The machines were given up before the later checks had ended.

| Hours 4 to 30 | Seconds | Median | The slowest worker's fetching of codes | Million segments | Mean with the usual compiler; a yielding one |
|---|---|---|---|---|---|
| Both directly | 1.83, 1.94, 1.98, 1.79, 2.04, 2.21, 1.84, 1.77, 1.95 | 1.94 | 0.35 | 5.7 | 1.93; 1.93 |
| **Codes through relays** | 1.76, 1.98, 1.72, 1.80, 1.65, 1.87, 1.60, 1.63, 1.49 | 1.72 | 0.20 | 4.9 | 1.82; 1.64 |
| Strings and codes through relays | 2.18, 1.91, 2.47, 2.24, 2.48, 1.92, 1.97, 1.76, 1.95 | 1.97 | 0.21 | 6.0 | 2.21; 1.96 |

**8. Codes now go through relays,** which gained 0.2 s by itself. Their requests cost less than their messages do, and all writers ask at the same moment. Strings still go directly: their bytes would travel twice, through the slowest machines.
Nodes and workers used about as much either way, so the gain is in the network's share.

**9. A yielding compiler** gained 0.14 s on average, which is about twice the error, and nothing in one way of three. It was not built. A process without privileges can't take its priority back, so a long load on full cores would
run unoptimised code, and that was not timed. It is the next thing to try, from the moment that the compiler has had its first few seconds.

## The release

10. The rows for 30 billion strings and for 1,000 nodes predate direct connections, early sending and relays for codes. Do they hold, and what does a lost machine cost now?

## The last run, at c64d2abd

A third set of machines, whose hosts withheld 35 to 45 core-seconds of an hour's first second, where the two sets before had lost about 22. Every code was checked. The rows are in their order.

| | First load, s | Hours, s (strikes) | Median | Core-seconds of the last: nodes, workers |
|---|---|---|---|---|
| 3 billion | 65 | 4.91 (1), 4.77, 2.78, 3.75, 3.40, 3.78, 2.83, 3.63, 2.06, 2.56 | 3.51 | 182, 105 |
| A node killed; the leader killed; a node frozen; the leader frozen, each 0.45 s in | | 3.26; 3.24; 3.35; 4.08 (1 each) | | |
| 3 billion, at 0be75d71 | 63 | 3.95, 3.27, 3.10, 2.59, 2.63, 2.70, 2.87, 2.62, 2.57, 3.29 | 2.79 | 180, 127 |
| 1,000 nodes | 35 (125 strikes) | 10.9 (4), 8.2, 7.9 (3), 5.9, 7.2 (2), 6.9 | 7.5 | 696, 139 |
| Two overlapping hours on those, the second command with no worker of its own | | 13.5 (5) and 13.7 (2) | | 1,930, 300 |
| 3 billion | 57 | 4.12, 2.58, 2.46, 2.70, 2.60, 2.91, 2.08, 1.96, 4.21, 2.56 | 2.59 | 196, 107 |
| 3 billion, at 0be75d71 | 62 | 3.56, 3.02, 2.96, 2.49, 2.06, 3.16, 2.73, 2.16, 2.01, 2.26 | 2.61 | 175, 121 |
| 3 billion | 51 | 3.92, 3.13, 2.38, 2.37, 2.23, 2.94, 2.00, 2.01, 1.91, 2.31 | 2.34 | 195, 103 |

**On these hosts the turns show no gain.** The new code's 30 hours have a median of 2.65 s, a mean of 2.93 and a worst of 4.91. The old code's 20 have 2.71, 2.80 and 3.95. Core-seconds are level too: workers use about 17 fewer, and nodes as many more.
The gains above, of 0.17 and 0.2 s, were measured on quieter hosts, and are smaller than the spread here. The turns don't rule out that the new code suffers more from one very slow machine. It had the four worst hours, and codes now pass through such a machine as a relay.
All other changes between the two commits are in this comparison too.
**The first turn was the worst.** While it ran, one machine needed three to four times the median's processor time for everything: its node, its worker, their compilers, and the tunnel, for as many segments. It was the busiest in eight of the ten hours,
and in the next two clusters it was ordinary. The other 249 used what they did with the old code, and in the tenth hour nearly all had staged by 1.1 s. So the host is the likely cause. The earlier note that the slowest machines change each hour is only half true: a slow processor lasts minutes, and withheld time seconds.

**Such a machine is never passed over.** It was a second or two late, and got on all the while. `Stragglers` wants its stand-ins to be four times as quick, and with `--own-files` nobody can do its worker's part. That, and not the median machine's cost, is the thing to change next.

**1,000 nodes.** In hours 4 to 6 the nodes' compilers took 280 core-seconds an hour, their network threads 146, and the workers 135 in all. Four nodes compile the same code on two cores, and that alone is 0.6 s of every core. Two hours at once took 1.8 times the median hour.

**30 billion strings** were begun on this code too, but the machines were lost before the results were fetched. That half of question 10 is open.
