# Where the hour's time goes

## The problem

An hour on 250 machines takes 2.7 s, and four quiet machines do their shares in 0.58. The [earlier runs](many-workers.md) explained the difference with samplers and scripts that were written for each run.
The command's own `phase_*_s` are each the slowest worker's, so they can't tell a slow cluster from one slow machine. Choosing what to speed up needs one table, made in the same way after each big change.

`bin/bench timeline` makes it. [Benchmarks](../docs/benchmarks.md#where-the-time-goes) has the command and the columns.

## The first table

This is the whole standard hour, 83 million rows with 25 million new strings against 300 million, at 08eda344. It is **scaled down in machines**: 16 of two cores each, played on one idle 32-core EPYC, with TLS.
The command was `bin/bench timeline --tls --node-memory 3g`, run three times. Each run had a first load, four hours to warm up and five that count. Every code was checked, and no hour had a strike.

| Run | Median hour (worst), s | Core-seconds | Limit, s: bytes written / `dd` | Times the limit | First load, s |
|---|---|---|---|---|---|
| 1 | 3.54 (4.21) | 76 | 0.59: 2,253 MB / 3,831 MB/s | 6.0 | 49 |
| 2 | 4.14 (7.13) | 73 | 0.97: 2,385 MB / 2,467 MB/s | 4.3 | 40 |
| 3 | 4.35 (7.09) | 86 | 1.08: 2,386 MB / 2,214 MB/s | 4.0 | 37 |

The one shared disk sets [the limit](#the-limit). The network's is 0.12 to 0.14 s for 2,213 MB, and the cores' is 0.10 s.

Each cell below is the median of the three runs' medians, in milliseconds from the command's start.

| Phase | Half had finished | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Begin | 139 | 144 | 147 | |
| Read | 521 | 679 | 763 | It had the same rows, and took 1.5 to 1.6 times the processor time for them. Another machine was last in nearly every hour. |
| Search | 2,111 | 2,295 | 2,346 | It had the same keys, and took 1.07 to 1.10 times the processor time. In two runs it also began later. |
| Offer | 2,278 | 2,352 | 2,373 | It began later, having read for longer. |
| Stage | 2,307 | 2,443 | 2,447 | It was mostly idle, waiting for others' copies. |
| Rebase; commit | 2,462; 2,493 | 2,462; 2,495 | 2,462; 2,495 | |
| Codes | 2,608 | 2,626 | 2,631 | |
| Write | 2,935 | 3,721 | 4,114 | It was idle for 300 to 700 ms longer than the others. That fits backing off in the shared output folder, which real machines don't have. |

| Up to the 90% mark | Share of the cores in the three runs, % |
|---|---|
| Computing, in user code; in the kernel | 47 to 52; 1.9 to 3.2 |
| Compilers; collector | 4.1 to 5.3; 1.0 to 1.4 |
| Sending and receiving | 5.7 to 6.5 |
| Waiting for the disk | 2.6 to 4.4 |
| Idle during its own or others' writing | 13 to 23 |
| Idle for the command's start | 2.6 to 2.7 |
| Idle for searches; for slower workers | 1.5 to 2.5; 1.4 to 1.9 |
| Idle for reading, staging, the commit and codes | 2.1 to 2.8 |
| Other processes, the sampler, and time stolen by the host | 2.7 to 3.9 |

**What it says.** Up to the commit these machines are busy, and not waiting. The 1.6 s from reading to the last search is nearly two thirds of that time, and its tail is only 50 ms.
So each node needs less to do for each key: the hour costs 73 to 86 core-seconds here, against 36 with three nodes and one writer, and a floor of 3.2. The nodes searched 59 million keys, since each writer offers the popular ones again.
After the commit the machines mostly wait. Workers that publish into one folder collide, and that tail of 0.6 to 1.2 s would also strike a real `--own-files` load into a shared folder or bucket.
The two hours of over 7 s were not traced. One of those runs logged disk operations of over half a second.

**What it doesn't say.** No machine here is slower than the others, so the table can't show the wait for the slowest of 250. The next table can.

## On 250 machines

This is the standard hour against 3 billion mixed ids at dde8f72d, on 250 virtual machines of two cores, by `bin/fleet-hour --recorded 3`. Every code was checked. Each cell is the median of three hours, which took 2.66, 2.04 and 1.78 s.
The recorder used 8% of the cores, and the ten hours before it had a median of 1.87 s. The limit is 0.077 s, so the hour took 27 times that: the busiest machine sent 47 MB, at 617 MB/s over loopback. The disk's limit is 0.027 s, and the cores' 0.007.

| Phase | Half had finished, ms | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Begin | 177 | 193 | 214 | |
| Read | 250 | 284 | 937 | A slower machine, the same in all three. With its node, it took nine times the processor time for the same rows, and lost as much again to its tunnel and its host |
| Offer | 1,138 | 1,177 | 1,356 | That machine began later. All the others waited for a slow node's answer |
| Search | 1,190 | 1,348 | 1,539 | A stand-in, with an eighth more keys, which it got late |
| Stage | 1,294 | 1,409 | 1,492 | A slower machine |
| Majority; rebase | 1,473; 1,501 | | | |
| Commit | 1,578 | 1,588 | 1,611 | |
| Codes | 1,847 | 1,939 | 1,967 | Slower machines |
| Write | 1,881 | 1,975 | 2,003 | Slower machines |

| Up to the 90% mark | Share of the cores, % |
|---|---|
| Computing, in user code; in the kernel | 11.3; 1.4 |
| Compilers; collector | 2.3; 0.2 |
| Sending and receiving, in our threads | 2.5 |
| Waiting for the disk | 0.8 |
| The tunnels that carry the machines' traffic, and other processes; the recorder; stolen | 16; 8; 1.2 |
| Idle for searches; for slower workers | 21.6; 10.3 |
| Idle for the command's start | 7.7 |
| Idle for staging; the commit; codes | 4.4; 3.8; 4.7 |
| Idle in reading and writing | 3.1 |

**What it says.** These machines mostly wait, and for a few slow ones. Every writer needs every node, so one slow node makes all of them late, and the tail hides before the half mark. [That entry](fleet-hour.md#what-250-machines-showed) has what was changed for it.

### After the changes

These are the same machines at 3ba6d11a. The three recorded hours took 1.74, 2.38 and 1.90 s, and the twenty before them had a median of 1.45.
The limit is 0.079 s, so the recorded hour took 24 times that: the busiest machine sent 65 MB, at 825 MB/s. The disk's limit is 0.064 s.

| Phase | Half had finished, ms | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Begin | 173 | 198 | 241 | |
| Read | 243 | 279 | 430 | A slower machine, whose cores were taken |
| Offer | 1,004 | 1,030 | 1,200 | |
| Search | 611 | 1,144 | 1,196 | Stand-ins, which got their keys late |
| Stage | 766 | 933 | 1,308 | A slower machine |
| Majority; rebase | 1,302; 1,360 | | | |
| Commit | 1,454 | 1,481 | 1,520 | |
| Codes | 1,533 | 1,609 | 1,687 | |
| Write | 1,562 | 1,631 | 1,888 | Slower machines |

| Up to the 90% mark | Share of the cores, % |
|---|---|
| Computing, in user code; in the kernel | 13.3; 1.6 |
| Compilers; collector | 1.3; 0.2 |
| Sending and receiving, in our threads | 2.9 |
| Waiting for the disk | 0.7 |
| The tunnels, and other processes; the recorder; stolen | 15; 8; 1.3 |
| Idle for searches; for slower workers | 19.6; 3.6 |
| Idle for the command's start | 5.8 |
| Idle for staging; the commit; codes | 6.2; 5.3; 10.1 |
| Idle in reading and writing | 5.5 |

The wait for slower workers is a third of what it was, and the wait for codes has doubled its share. Each of these hours still moved six or seven nodes' work early, and all writers wait for those stand-ins.

## The machines

Each is a node and a worker, started under `taskset` on cores of their own, so the launcher gives them the flags that a real machine of that size gets. The load is `load --on-workers --own-files --codes-only`, as on 250 machines.
The command and its local worker have no cores of their own, and their time shows as `other`. Every code of every load is checked. Inputs are in the page cache, and the nodes are idle, before the clock starts.

Sixteen such machines are not 250. They share one disk and one memory bus, their network has no latency, and each has 16 times the rows, so its pieces are far larger. The table shows the costs that grow with the rows, and understates those that grow with the machines.

They also share one `--out` folder, where real machines each have their own. Workers publish there [one after another](fleet-hour.md#parts-that-share-an-output-folder), so the tail of `write`, and the idle time in it, are overstated.
We tried `--out /proc/self/cwd/...`, which is another folder in each worker. In one small run on three machines the last writer was then 14 ms late, where other runs had 50 to 200. But no local worker takes a command with such a path,
and the cold command began the load after 0.95 s in place of 0.2. That distorts the hour too, so it was not kept. A mount namespace for each worker would have neither fault, but needs privileges.

## Phases

The product logs the end of each phase at debug level (`PhaseLog`, under the name `dev.permacode.phases`). The log supplies the time, to the millisecond. If a phase ends more than once, the last end counts.

| Phase | Who logs it | It ends when | It is counted from the same machine's |
|---|---|---|---|
| `begin` | Each worker | The command has reached it, and it has joined the load | |
| `read` | Each worker | Its rows are read, hashed and packed. In a first load this includes all waves but the last | `begin` |
| `offer` | Each worker | Its last wave is cut, sent and answered | `read` |
| `search` | Each node | It has answered its last piece | `read` |
| `stage` | Each node | It has synced the copies that the commit waits for | `search` |
| `majority` | The leader | Enough copies of every shard are staged | |
| `rebase` | The leader | The replicas have answered the rebase | |
| `commit` | Each worker | It has heard of the commit | |
| `codes` | Each worker | It has its new strings' codes | `commit` |
| `write` | Each worker | Its codes are written | `codes` |

The 90% mark of 16 machines is the 15th.

## What the cores did

A thread for each machine reads /proc every 20 ms, and values between two samples are interpolated. The table's last line says what that cost.

| Figure | Source |
|---|---|
| Computing, compilers, collector, network | Each thread's time on a core, in nanoseconds, from its `schedstat`. Its name gives the kind. The network's threads count with their time in the kernel |
| User and kernel | Computing, split in the ratio of those threads' ticks in `stat` |
| Runnable with no core | The second number of `schedstat`. Ten threads can wait for one core, so it is in thread-seconds and is no share |
| Idle, stolen | The machine's cores' lines in /proc/stat |
| Disk | The idle time of an interval that ends with threads in uninterruptible sleep, up to a core for each. A wait for the disk while the cores have other work costs nothing, and is not counted |
| Other | What is left of cores times seconds: other processes, the sampler, the kernel's threads, and a thread's last interval before it ends. It also takes up the errors, so it can be slightly negative |

An idle core is put down to the first of these that had not yet happened: the worker's `begin` (the command), its `read`, its `offer` (searches), every worker's `offer` (slower workers), `majority` (staging), and its `commit`, `codes` and `write`.
After that it waits for the others' writing. So the idle time is measured, and its cause is the phase that the logs show, not a stack trace. Idle time in a machine's own reading or writing means that the work has too few threads.

Idle time comes in ticks of 10 ms, so parts of under about 20 ms on one machine mean little.

## Why the last was last

For each phase the last machine is compared with the mean of the others, each over its own stretch of that phase. Every core-second of a stretch is in exactly one kind. So its lateness is its later start, plus each kind's excess divided by its cores.
Beside that stand its rows or keys, and its processor time for each. More work shows in the first, and a slower processor in the second. Strikes come from the command's answer, and the leader's log names the node.

A node and a worker share their cores, so a phase's time includes whatever the other process did meanwhile. A median of the parts over several hours need not add up.

## The limit

It is the longest of three times, as if all three overlapped perfectly and nothing waited for the commit.

| | Amount, between the command's start and its exit | Rate |
|---|---|---|
| Disk | `write_bytes` of the nodes and workers on the busiest host | The best of three runs of four `dd`s, direct and synced, of 24 bytes for each of the hour's rows |
| Network | All bytes that the busiest host's interfaces sent | The best of three runs of as many bytes over plain TCP on loopback, with a connection for each machine |
| Cores | The rows that the workers read, and the keys that the nodes searched | The rooflines of [the writer](writer.md), 16 ns a row, and of [the nodes](node-hour.md), 31 ns a key, on all cores |

The bytes are those of today's design, so a design that writes fewer has a lower limit. The two floors were counted for UUIDs on Zen 5, and leave out TLS and the second search. They are stated, and not measured by the run.

## Records, for many hosts

`--records` keeps a folder for each load, with `command.json` and a `machine-NAME.json` for each machine. A machine's file has its phases' ends, its samples, and its host's name and rates, with times in seconds since 1970.
It is made without any knowledge of the other machines, and the table is made from these files' contents alone. So `bin/bench merge-timelines` can take 250 machines' files once they are copied into one folder.
Their clocks must agree to a few milliseconds. `bin/bench record-timeline` runs the recorder by itself on such a machine, and [`bin/fleet-hour`](../docs/benchmarks.md#on-a-real-fleet) does so on all.

## Options that were not taken

These were judged by reasoning, and none was timed.

| Option | Why not |
|---|---|
| Flight Recorder events | A recording starts threads and compiles code of its own, on machines of two cores where compiling is one of the things being measured |
| Phase times in the workers' and nodes' replies | It changes the messages for the sake of a benchmark, and durations don't line up across machines |
| The kernel's `iowait`, or its delay accounting | The first misses a sync that waits for the file system's journal. The second is off unless root turns it on |
| A log line for each search, or each shard's rebase | A node would format hundreds of lines on the critical path. It logs only when no piece is waiting |
