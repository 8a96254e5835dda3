# Scaling out: what gives way first

There were three campaigns on real machines. [The first](#the-first-campaign) measured the design as it was: 10 s for the standard hour
on 250 one-core machines, and 54% of linear at 32. It blamed the slowest machine, the writer's JVM, false strikes and the leader's
machine, in that order. The second followed the fixes, at the user's size. The third ran 1,000 nodes, once they could
[start together](mass-start.md). [docs/scaling.md](../docs/scaling.md) has the figures of the last two, and of a later run
on [4 to 32 machines](#4-to-32-machines-profiled). No code was wrong in any.

## 4 to 32 machines, profiled

The second campaign reached 72% of linear. We hoped that a cliff in reading ahead, mended in 28f29a2, had been part of the loss. At 4fd7168,
on 32 other machines, the same method gave **60%**. Every size was quicker than before, but 4 machines by a fifth and 32 by only 4%. The
machines differ, so neither change can be credited to the code. This was the only series run. Each hour began 2 to 3 s after the last
had ended everywhere. One of the 105 hours had a strike: the worst at 4.

Medians over hours 1 to 7, in seconds. A pair is the median writer or machine, and the load's slowest or busiest. "Sent" is when a writer had
sent everything, by its own clock.

| N | Hour | `read` | `join` | Sent | Shortest `commit` | `codes` | Writer, core-s | Node, core-s | Machine, core-s |
|---|---|---|---|---|---|---|---|---|---|
| 4 | 2.17 | 0.58, 0.80 | 0.62, 0.79 | 1.36, 1.67 | 0.04 | 0.07, 0.08 | 1.83 | 0.94 | 3.3, 4.0 |
| 8 | 2.45 | 0.56, 1.02 | 0.61, 0.87 | 1.30, 1.97 | 0.06 | 0.08, 0.10 | 1.82 | 1.07 | 3.4, 4.6 |
| 16 | 2.94 | 0.58, 1.25 | 0.73, 0.93 | 1.46, 2.32 | 0.07 | 0.10, 0.13 | 1.90 | 1.16 | 3.6, 5.4 |
| 32 | 3.61 | 0.59, 1.49 | 1.01, 1.36 | 1.81, 2.69 | 0.19 | 0.13, 0.16 | 1.94 | 1.48 | 4.2, 6.3 |

A machine's figure includes the tunnel, and what its host withheld. At 32 the busiest machine's two cores are full for 3.1 s of the 3.6.

**Unequal machines are the larger part.** The median writer's `read` does not grow, and the slowest nearly doubles. The slowest of all 32
took 1.29 s even while they ran as clusters of 4. Those clusters' medians were 1.80, 1.95, 2.05, 2.13, 2.21, 2.26, 2.61 and 3.17 s, so waiting for the
slowest allows only 68%, against 87% on the earlier machines. That bound is rough: one machine made the 3.17, and it was less slow later.

**The rest is mostly the nodes' lookups.** Hours 8 and 9 ran with async-profiler on every fourth machine. These are mean core-seconds an
hour. The profiler and a merge ran beside the loads, so they are higher than above.

| | 4 | 32 |
|---|---|---|
| Node: `Replica.offer` | 0.48 | 1.19 |
| Of that, the search (`ChainReader.encode`) | 0.41 | 1.10 |
| Of that, waiting for memory in `Prefetch.run` | 0.00 | 0.48 |
| Node: network threads | 0.10 | 0.15 |
| Node: compilers | 0.29 | 0.44 |
| Writer: all | 1.77 | 2.15 |
| Of that, compiler | 0.22 | 0.29 |
| Of that, the kernel's page faults | 0.32 | 0.35 |
| Of that, collections | 0.21 | 0.24 |

A writer has as many rows at every size, and the dictionary is eight times larger at 32. So its lookups are eight times further apart,
and cross `Search.SCATTERED_GAP`: they no longer share pages. All writers' lookups together are about as dense as before. Searching
for the offers that wait at a node in one pass should therefore win some of this back. It was not tried.

Two settings then took turns with the default, as three clusters of 32 on the same machines. Each was idle during the others' loads.

| | First load, s | Hours 1 to 5, s | Median | Median node, core-s: first load, an hour |
|---|---|---|---|---|
| Default: 512 shards, G1 | 19.8 | 4.49, 3.58, 3.86, 4.10, 4.61 | 4.10 | 10.6, 1.54 |
| `--shards 128` | 17.2 | 5.67, 4.04, 3.82, 3.78, 4.76 | 4.04 | 10.4, 1.45 |
| Nodes with `-XX:-UseG1GC -XX:+UseParallelGC -Xms768m -XX:+AlwaysPreTouch` | 14.4 | 3.94, 3.59, 3.46, 3.89, 3.97 | 3.89 | 6.7, 1.40 |

Fewer shards gain nothing. The last row is ahead in four hours of five, and by more in its one first load. It changes both the collector
and the heap's start, and its pauses were not measured under pinned reads, so the default stays.

## The third campaign

We asked for 255 one-core machines and could not get them. So 1,000 nodes ran on 50 machines of 4 cores and five of one, which is a fifth of
the cores that the target of 10 s assumes. The build was ecf0b99, with a switch that turns off the [grid](shuffle.md) and nothing else.
The commands and the timetable were as in the second campaign. All 1,000 nodes had joined 6.8 s after the start, under the first leader elected,
which kept its office until we killed it.

Seconds, by the writers' own clocks. "Sent" is when a writer had sent everything.

| Hour | Work | Wall | Slowest `read` | Sent: median, last | Strikes | Machine, core-s: median, busiest |
|---|---|---|---|---|---|---|
| 0 | First load | 23.2 | 5.8 | 15.6, 18.0 | 57 | 66, 82 |
| 1 | Grid | 9.9 | 2.8 | 7.5, 7.9 | 2 | 21, 35 |
| 2 | Grid | 9.6 | 2.5 | 6.8, 7.6 | 9 | 19, 33 |
| 3 | Grid | 6.9 | 2.0 | 4.6, 4.9 | 0 | 17, 24 |
| 4 | Direct | 9.3 | 2.6 | 4.6, 6.4 | 0 | 23, 33 |
| 5 | Grid | 8.7 | 2.9 | 6.5, 6.8 | 0 | 20, 31 |
| 6 | Direct | 10.1 | 3.2 | 5.2, 7.0 | 0 | 24, 35 |
| 7 | Grid | 11.5 | 3.4 | 8.4, 9.0 | 11 | 22, 37 |
| 8 | Direct | 9.8 | 3.5 | 4.4, 6.5 | 0 | 23, 33 |
| 9 | Grid | 10.0 | 4.2 | 7.5, 8.0 | 3 | 22, 34 |
| 10 | A machine's processes killed | 9.1 | 2.5 | 5.8, 6.1 | 20 | 21, 31 |
| 11 | The leader killed | 11.5 | 5.4 | 7.0, 9.3 | 21 | 23, 39 |
| 12 | Two rivals | 30.3 | 9.6 | 17.6, 22.1 | 62 | 70, 106 |

- The median writer's `read` took 0.3 to 0.4 s in an hour, so the slowest was 7 to 10 times slower at work that involves no other machine.
  The busiest machine's core-seconds, over its 4 cores, are four fifths or more of most hours.
- Hour 10 had as many strikes as nodes killed. The five lost writers were run again afterwards, and wrote the same bytes as their stand-ins.
- Two rivals cost three and a half times one hour's processor time, not twice. False strikes, and the pieces sent again after them, are the likely
  cause. It was not traced.
- The voters had 1,100 open files after the start, until those connections fell idle. In later hours they had up to about 700.
- Killed processes reset their connections. A silent loss was not tried at this size, and nor was repair.

## The second campaign

The machines and commands were as in the first, with three changes. Nodes listened on IP addresses. The caches of classes were made
once and copied. And the writers agreed on one second for a series of hours, and then kept to a timetable.

### The writer's JVM

Median core-seconds of a writer, with the settings taking turns:

| Setting | 332,000 rows, 1 core | 2.6 million rows, 2 cores | 9.4 million rows, 2 cores |
|---|---|---|---|
| Both compilers | 2.5, 2.7 | 4.4, 5.3 | 6.6 to 8.2 |
| C1 only | 1.5 to 1.9 | 3.5 to 4.0 | 6.4 to 7.3 |
| C1, and no replay of the training run | 1.4, 1.5 | 3.6, 3.6 | |
| That, with later compilation | 1.3, 1.3 | 3.4, 3.7 | |
| That, with less inlining instead | 1.6, 1.6 | 4.0, 4.1 | |
| That, with the serial collector and 64 MB of young space instead | 1.5, 1.5 | 3.2, 3.3 | |

The launcher now picks the last row for under 256 MB on one or two cores. Later compilation lost its gain against 256 nodes.

Against 256 nodes the same 332,000 rows cost 2.7 core-s, not 1.4: about 5 ms a connection. A third of the profile was the C1 compiler
and a third the interpreter. That made the case for [two hops](shuffle.md). At 250 machines, running the command again and again in one
JVM gave hours of 3.0, 2.7, 2.6 and 2.5 s, against 4.0.

### 4 to 32 machines

The same 32 machines ran as eight clusters of 4, and as one of 32 (b1a1f50): 2.58 and 4.37 s, with no strikes in 81 hours. The slowest
of the eight small clusters took 2.79 s, so unequal machines explain less than the first campaign thought. A node's cost doubled, from
0.9 to 1.8 core-s. Each writer's piece is eight times sparser, so each lookup pays for its own pages. Another cluster was loading on
the same hosts during the run of 32, and the writers' `read`, which involves no other machine, was slower too.

Run again at f0a5ed5, after scattered lookups had been made cheaper, 4, 8, 16 and 32 machines took 2.70, 3.16, 3.35 and 3.76 s, with no
strikes in 105 hours: 72% of linear. The slowest of the eight small clusters took 3.09 s, so unequal machines alone allow 87%. A node's cost
still grows, from 1.1 to 1.9 core-s. The two runs were on different machines, so the gain can't be credited to the code alone.

### 250 machines

The build was 833de94. The target was met at the first try: a median of 3.97 s. In a usual hour the median writer has sent everything
after 2.3 s and the last after 3.2. The commit comes 0.2 s later, and the last exit 0.6 s after that. We can't say how much of the gain
from 10 s is the second core's.

False strikes are rarer but not gone: 3 of the first 26 healthy direct hours had one, and took about 2.4 s longer. Some nodes were merging
hundreds of megabytes at about that time. The first load had 11.

A fault costs about 2 s, which is the wait before a strike. Three of the four lost machines were a frozen node and a killed writer. The
fourth was cut off from the network. Each lost writer was run again afterwards, and wrote the same bytes as its stand-in.

| The [tree](tree.md), with the voters restarted before each pair of hours | Hours, s | Busiest node, core-s | Its threads |
|---|---|---|---|
| Off | 8.0, 8.9; 7.2, 6.1; 8.9, 10.7 | 4.6 to 8.8 | 299 to 334 |
| On | 5.6, 4.2; 5.6, 4.4; 6.0, 4.3 | 2.8 to 6.4 | 70 to 86 |

The first campaign had guessed that a tree would save a few tenths of a second. With a leader that has just started, it saves 3 s.

### Pinned reads

2,000 calls a second, 8 from each machine, overwhelmed the cluster. A call of 1,000 keys went to about 200 nodes, so every machine sent
and answered 1,600 requests a second. Late calls set off probes, which added more.

| Client | p99 at rest | p99 during loads | The loads |
|---|---|---|---|
| Asks each shard's preferred server | 1.3 s | 2.4 s, growing to 22 s | 16 to 26 s |
| Asks a third of the nodes, and probes later | 1.8 s, between loads | 2.2 to 4.0 s | 9.0 to 10.5 s |
| The same, with a queue for reads on the nodes, cheaper lookups, and two hops for the loads | 28 to 39 ms | 165 to 204 ms | 5.5 to 8.3 s |
| The same, with hedging | 35 to 47 ms | 243 to 323 ms | 6.4 to 9.2 s |

A shard's holders are neighbours in the ring, so every third node covers all shards. The price is that small reads use the page cache of
all three replicas, so clusters under 48 nodes don't do it. The third row changed three things at once. The one aimed at was that reads
had queued behind 250 writers' small requests.

Hedging (1dc4b0f, removed in 21d4913) sent the last fifth of a call's requests to other holders once they were half as late again as the
rest. We expected it to be the cure. It doubled the readers' processor time on machines that had none to spare. Its three loads ran before
the other three, not in turns with them.

Writers at `nice 10` made no clear difference. What remains is that the readers, the nodes and the writers compete for two cores. Readers
on machines of their own were not tried.

One run with hedging began a minute after all nodes had been restarted, and fell 80 s behind. Minutes later the same client did well.
Cold code and cold files are the likely cause, but it was not traced. Nodes don't shed reads that their callers have given up.

### 1,000 machines

This failed. At f0a5ed5, 1,000 nodes were started at once, with one core for each of the five voters. A first leader lost its place after 1.6 s,
and a second was elected 35 s after the start. None of the 37 nodes whose logs we have, voters included, ever joined. For the
2 minutes that we could afford to wait, nodes logged "This catalog voter is catching up" or "No answer came", and `status` got no answer.
No dictionary was made, so the hour, overlapping loads, lost machines and both kinds of shuffle are unmeasured at this size.

Each voter had 1,330 open files, and the leader 2,320. In 150 s a voter's machine was busy for about 100 s, and its host withheld another 35 to 50.
Only 25 to 31 s of that was the node, and about as much the tunnel. The leader's process wrote 353 MB, and the other voters' 24 to 83 MB.
250 of the machines were also asking every few seconds whether the dictionary existed yet.

We should have rehearsed the start with voters held to a share of one core. Getting the machines took 17 minutes and most of the run's
allowance, which left no second try. [mass-start.md](mass-start.md) has the cause and the cure.

### What else failed

- `verify` had been slow at 250 because it went in shard order, and neighbouring shards share their holders: 8 nodes worked at a time.
  Once mended, it reported two failures during a repair, for shards that had just moved. It now follows them.
- `warm-up` failed on one core because the training nodes were killed after 10 s, and because ports were picked from the range that the
  system lends. With both mended it passed on 44 of 44 one-core machines, in 51 to 147 s.
- We expected 16 machines to be bound by their disks. Loads read only the served third of the 12.6 GB, which fits in memory.
- A new cluster was started on addresses that an old one, still running, listed. One of the new voters then answered as a member of
  another cluster, and most nodes had not joined 3 minutes later. They logged why.
- A writer of a newer build against older nodes said only "A message or record is malformed", and retried until its timeout. Messages now start with
  the protocol's number, and `ProtocolTest` fails if a message changes and the number does not.

## The first campaign

### Set-up

Virtual machines with AMD EPYC processors and 4 GiB a core, on shared hosts. Their speeds differ by up to a factor of 2. Traffic
goes through tunnels that use the machine's own cores, with 60,000-byte packets and a round trip of about 1 ms. An fsync
takes under 1 ms. All data fitted in the page cache, so nothing here tests disks. Clocks agree within tens of milliseconds.

The build was a9f42d2, with a line printed at each strike and at each of the coordinator's phases, and a switch that adds to
`Courier.patience`. Neither is in the product. It was installed as in [docs/deploying.md](../docs/deploying.md). Machine I of N ran:

    permacode node --data DATA --listen HOST:7000 --seeds FIRST_FIVE --memory M &
    permacode create d                                    # one machine, once all nodes are up
    # For each hour K from 0. All inputs are generated beforehand, and checked afterwards.
    bin/bench generate --hour K --scale S --part I/N --out inK
    permacode load d inK --id hK --part I/N --out outK --codes-only --json --memory W    # at an agreed second
    bin/bench check --hour K --scale S --part I/N --codes outK --ledger ledger >> lines
    cat lines-of-every-machine | bin/bench tally          # one machine

| N | Cores each | S | M | W | Shards |
|---|---|---|---|---|---|
| 4, 8, 16, 32 | 2 | N/32 | 3g | 3g | 256; 512 at 32 |
| 250 | 1 | 1 | 1500m | 1g | 4,096 |

To agree on the second, each machine loaded its clock's reading as one part of a load into another dictionary, exported that,
and added 5 s (10 s at 250) to the largest. No writer started more than 0.13 s late. A time below runs from that second until
the last writer exits. Processor time is from `/proc` over the same span, so it leaves out later compaction.

### 4 to 32 machines

Each machine brings 9.4 million strings to the dictionary, and 2.6 million rows to each hour. Linear would be a constant time.
Hours 6, 8 and 10 ran with 3 s added to the writers' patience, and the rest as shipped.

| N | First load, s | Hours 1-5, 7, 9, 11, s | Median | Of linear | Hours with strikes | Patient hours, s |
|---|---|---|---|---|---|---|
| 4 | 11.6 | 3.46 3.17 2.42 2.60 2.55 3.37 3.13 2.83 | 2.98 | 100% | 1 of 8 | 3.24 3.54 3.13 |
| 8 | 16.3 | 4.17 4.08 3.66 3.70 3.63 3.57 3.68 4.11 | 3.69 | 81% | 1 of 8 | 3.54 3.77 4.02 |
| 16 | 16.0 | 3.99 3.74 4.72 4.13 4.21 3.81 5.23 3.74 | 4.06 | 73% | 3 of 8 | 4.27 3.69 3.55 |
| 32 | 21.0 | 6.35 4.80 5.43 5.55 6.05 4.28 5.64 4.55 | 5.49 | 54% | 7 of 8 | 4.34 4.34 4.45 |

The patient hours reach 75% of linear at 32 (3.24 against 4.34 s). That gain is not firm: the hours that alternated with them
took 4.28, 5.64 and 4.55 s, and the first of those had strikes.

Hour 3 by phase, in seconds, as the median writer / the slowest in that phase. `commit` is mostly waiting for other writers.

| N | prepare | read | join | commit | codes | write | Writer, core-s | Node, core-s |
|---|---|---|---|---|---|---|---|---|
| 4 | 0.23/0.24 | 0.60/0.63 | 0.91/1.00 | 0.20/0.47 | 0.10/0.12 | 0.08/0.08 | 3.0/3.1 | 0.8/0.9 |
| 8 | 0.24/0.29 | 0.68/1.23 | 0.82/1.18 | 1.10/1.35 | 0.20/0.26 | 0.11/0.21 | 3.3/4.0 | 1.3/1.8 |
| 16 | 0.22/0.53 | 0.69/1.75 | 0.91/1.14 | 2.15/2.63 | 0.13/0.20 | 0.11/0.20 | 3.3/4.6 | 1.3/3.6 |
| 32 | 0.22/0.33 | 0.71/1.88 | 1.05/1.29 | 2.09/2.87 | 0.16/0.35 | 0.12/0.58 | 3.5/5.4 | 1.7/3.3 |

The median writer's own work hardly grows. The wait does. `read` involves no other machine, yet its slowest grows from 0.6 to
1.9 s: a larger cluster is likelier to have a slow machine. So part of the loss is this hardware's.

### 250 machines

The first load, of 300 million strings with their codes, took 17.3 s, and struck 101 healthy nodes. Then came 14 standard hours,
which took the dictionary to 650 million. "C1" is `-XX:TieredStopAtLevel=1` on the writers. Hours 2 to 10 took turns.

| Writers | Hours | Wall, s | Healthy nodes struck | Median writer, core-s |
|---|---|---|---|---|
| As shipped | 1, 2, 5, 8 | 9.51 10.04 11.24 9.89 | 21, 3, 19, 9 | 3.0-3.3 |
| Patient | 3, 6, 9 | 10.24 11.26 8.12 | 0 | 2.9-3.0 |
| C1 | 11, 12, 13 | 9.15 8.64 9.92 | 74, 8, 12 | 1.9-2.0 |
| Patient and C1 | 4, 7, 10 | 7.21 7.30 7.65 | 0 | 1.7-1.8 |

That is twice the time of 32 machines, with four times their cores. Hour 8, as shipped:

| prepare | begin | read | join | commit | codes | write | The JVM's start and exit |
|---|---|---|---|---|---|---|---|
| 0.57/2.05 | 0.07/0.20 | 0.45/1.45 | 1.96/5.59 | 5.16/6.50 | 0.48/0.85 | 0.11/0.28 | 0.53 |

By the leader's clock, the last writer had read its input at 3.95 s, and all had delivered at 8.27. Staging was done at 8.35,
the rebase at 8.39, and the commit at 8.41. The last writer exited at 9.89.

| Suspect | Evidence from hours 1 to 13 |
|---|---|
| Stragglers | Without strikes, the median writer had sent everything after 2.4-3.1 s, nine in ten after 3.3-4.3 s, and the last after 5.3-8.7 s. The same few machines come last again and again. The busiest machine used about 1.8 times the median's processor time, and hosts withheld up to 2.4 s from a machine. |
| The writer's JVM | Three fifths of a machine's processor time. Leaving out the optimising compiler saves 1.2 core-s of 3: on one core it competes with the work, and the process ends before it pays. |
| False strikes | In every hour with ordinary patience, always for "did not answer in time", and all by writers. Patience is the larger of 300 ms plus 10 µs a string, and 4 times the other nodes' median. The more nodes, the smaller each request, and the likelier that one node is over the limit. One writer's strike reaches all writers. In hours 11 and 13 the median writer's `join` rose from under 2 s to 5.1 and 6.3. |
| The leader | From the last delivery to the commit took 0.1-0.5 s (1.0 in hour 1), of which rebase and commit were 0.04-0.3. Its node used 1.2-2.1 core-s an hour against a median of 0.7-1.0 (1.7 in hour 1), and about 300 threads against 31, with no more memory. But the writer on its machine was the last to deliver in 5 of 13 hours. |
| Connections | 62,500 are opened each hour. None failed among healthy machines. Their cost was not measured apart from `join`. The tunnel took 0.3-0.4 core-s on the median machine, and up to 1.4. |
| Report and History traffic | Not measured apart. All of the leader's work is in the figure above. |
| Disk | The median node wrote 6.5 MB an hour, and up to 70 MB when merging. No machine waited over 0.03 s for it. |

#### A machine lost

In hour 14, as shipped, one machine (not a voter) was cut off silently between 1.2 and 3.1 s after the start. Its part was
started on another writer's machine at 5.9 s. The hour took **11.1 s** (target 10), within the range of healthy hours. One run.

Its 49 replicas began to move 120 s after the cut (`--repair-after`). Every shard had three again at 128 s (target 300). The
cut-off writer exited with 3 after 66 s. Run again after the network healed, it wrote the same bytes as its stand-in, and those
passed the check.

### What failed, and wrong guesses

- We expected the leader's fan-out to give way first. A tree would save a few tenths of a second out of 10.
- We then expected false strikes to explain the 10 s. Removing them alone gained nothing at 250, and C1 alone under a second.
  Only both together gave 7.3 s.
- **`warm-up` failed on 34 of the 250 one-core machines**, and on none of 60 with two cores. On 33 the node's recording was not
  valid, so those nodes ran with no cache, though their writers had one. A likely cause, not confirmed, is that the training
  run's stop kills a node after 10 s, while it still writes its recording. Many of the stragglers are among these 33. Slowness
  could cause both, or the missing cache could add to it.
- On the 34th, a port that `cluster start` had picked was taken before the node listened. These machines give outgoing
  connections ports from 16384 to 32767, where `Ports.pick` assumes that none are. A second `warm-up` worked.
- **`verify` of the 650 million strings did not finish** in the 45 s or so that we gave it. It ran from the machine that had just
  come back, whose links to two nodes were still down. Whether it was slow or stuck is not known.
- `bin/bench check` takes 8 to 16 s an hour on one core however small the share, since each share walks the whole hour. It took
  longer than the loads did.

## The results, before the cache and the new index

![The hour on 4 to 32 machines, and on 250 with and without faults](scaling.svg)

The machines were virtual: AMD EPYC, 4 GiB a core, on shared hosts. Their speeds differ by up to a factor of 2, and their network
runs through tunnels that take a tenth of the processor time. They ran [these commands](../docs/benchmarks.md#on-many-machines), with
`--insecure` and default settings; [TLS costs more](security.md#the-cost). A time runs from the second at which all writers
start until the last one exits. Every code of every hour was checked, and none was wrong.

### 4 to 32 machines

Each has 2 cores, a node and a writer, and brings 9.4 million strings to the dictionary and 2.6 million rows to each hour
(`--scale` N/32). Linear growth would keep the time constant.

| Machines | Hours | Median | Worst | Of linear (target 80%) | Core-s an hour: median node, busiest |
|---|---|---|---|---|---|
| 4 | 56 | 2.2 s | 3.6 s | 100% | 0.9, 3.1 |
| 8 | 28 | 2.4 s | 3.6 s | 89% | 1.1, 2.6 |
| 16 | 14 | 2.9 s | 3.4 s | **74%** | 1.2, 2.2 |
| 32 | 7 | 3.6 s | 3.7 s | **60%** | 1.5, 3.1 |

The same 32 machines ran each size, as eight clusters of 4, four of 8, and so on. The target is missed for
[two reasons](#4-to-32-machines-profiled):

- **A load waits for its slowest machine.** The eight clusters of 4 had medians from 1.8 to 3.2 s, and the cluster of 32 has the slow
  machines of them all. Against the slowest of the eight, it reaches 88%.
- **A node searches for each writer's strings apart.** With more writers those lie further from each other, and each lookup waits for memory.

### 16 machines, larger than memory

Each has 2 cores and 8 GB, a node with `--memory 2g`, and 12.6 GB of the 3 billion strings. The target is 60 s.

| The standard hour | Runs, s | Busiest node, core-s | Read from disk, median node |
|---|---|---|---|
| In a row | 12.6, 13.3, 10.4, 14.1, 15.4, 18.9 | 11 to 26 | 0.01 to 2.1 GB |
| After a restart, with the page cache emptied | 25.7, 23.2, 28.1 | 31 to 32 | 4.1 GB |

A load reads only the third of a node's replicas that it serves, and here that third still fits in the page cache. The hosts may
cache the disks too.

### 250 machines

Each has 2 cores and 8 GB, a node and a writer, both with `--memory 3g`. There are 4,096 shards. The first load of 3 billion
strings took 49 s with their codes. 93 hours followed, up to 5.3 billion strings; hour 52 passed 2^32.

| Work | Measured | Target | Busiest node, core-s an hour |
|---|---|---|---|
| 20 hours in a row | Median 4.0 s, worst 6.3 | 5 and 8 s | 1.7 to 6.4; the median node 1.1 |
| A machine and its writer lost, and its part started elsewhere 2 s later | 6.1, 5.8, 6.6 and 5.9 s | 10 s | 2.0 to 6.0 |
| The leader, which coordinates the load, frozen | 5.8, 6.2 and 7.4 s | 10 s | 3.2 to 4.6 |
| A node ten times slower | 6.4, 6.1 and 6.2 s | 10 s | 2.4 to 3.4 |
| A node and its writer ten times slower, and its part also started elsewhere after 3.2 s | 6.4, 6.1 and 6.4 s | 10 s | 3.0 to 3.4 |
| Three replicas again after a loss, at 5 billion strings | 142 s, of which 120 are `--repair-after` (one run) | 300 s | |
| Pinned reads of 1,000 keys, 2,000 calls/s, at rest | p50 15 ms, p99 34 ms | | 0.26 of a core |
| The same during three loads, which then take 5.5 to 8.3 s | p50 29 to 46 ms, **p99 165 to 204 ms** | p99 50 ms | |
| `verify` of 5.2 billion strings | 37 s | | |

- The hours and faults were timed with writers that reach every node directly. [Two hops](shuffle.md), now the default at
  this size, took about 0.3 s less.
- Faults began 1.2 s into the hour. "Lost" was three times a frozen node with a killed writer, and once a cut network. "Slower" is frozen for
  90 ms of every 100, from the start.
- A writer costs 2.3 core-seconds that way, and 1.8 with two hops. The busiest node has 65 to 114 threads, and the median node 32.
- The readers shared the machines with the writers, which keep both cores busy for 2 s.
- **Bring traffic back gradually after restarting every node.** The first three hours then took 12.7, 7.4 and 6.2 s, and reads at the full
  rate, with loads, fell up to 80 s behind.

### 1,000 nodes

**These ran on 55 machines, not 1,000.** The five voters had a one-core machine each, and `--memory 1500m`. Each of 50 machines of 4 cores
was one rack, with 19 or 20 nodes (`--memory 250m`) and 5 writers (`--memory 700m`). There are 8,192 shards. The dictionary grew from 300 to
605 million strings.

| Work | Measured | Target | Core-s: median node, busiest |
|---|---|---|---|
| All nodes started in the same second, until `status` shows them up | 8.4 s (one run) | | 2.8 to 4.3 for a voter |
| The first load, with its codes | 23 s | | 1.7, 2.8 |
| The standard hour | 9.9, 9.6, 6.9, 8.7, **11.5** and 10.0 s; median 9.8 | 10 s | 0.4, 1.4 to 2.2 |
| The same with writers that [reach every node directly](shuffle.md) | 9.3, 10.1 and 9.8 s | | 0.5, 1.8 to 2.7 |
| A machine's 20 nodes and 5 writers killed, and their parts started elsewhere 2 s later | 9.1 s (one run) | 10 s | 0.4, 3.2 |
| The leader killed | **11.5 s** (one run) | 10 s | 0.5, 4.2 |
| Two overlapping hours at once, with 500 writers | 30 s for both (one run) | | 1.4, 4.8 |
| `verify` | Under 16 s | | |

- The kills came 2 s into the hour. The busiest node in an hour was a voter, with up to 170 threads; the median node has about 30.
- The slowest machine sets the pace. The median machine is busy for 20 core-seconds of an hour, and the busiest for 24 to 37, on its 4 cores.
- **On machines this full, run large loads one after the other.** Two at once took half as long again as two in a row, and the writers took about 60
  healthy nodes for failed.
