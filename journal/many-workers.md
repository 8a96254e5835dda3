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

## Questions for the next runs

5. Over a third of a machine's time goes outside our processes. How many packets does an hour take, and what does one cost there? Loopback has no such cost.
6. Which flags of the compiler suit workers and nodes on two cores? One machine's runs vary by more than the flags do. Here each set has 50 machines in the same hours.
7. A quarter of the shards makes pieces four times as long. Does that shorten the hour, or do the slowest machines decide it all the same?
