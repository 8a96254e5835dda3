# Where the hour's time goes

## The problem

An hour on 250 machines takes 2.7 s, and four quiet machines do their shares in 0.58. The [earlier runs](many-workers.md) explained the difference with samplers and scripts that were written for each run.
The command's own `phase_*_s` are each the slowest worker's, so they can't tell a slow cluster from one slow machine. Choosing what to speed up needs one table, made in the same way after each big change.

`bin/bench timeline` makes it. [Benchmarks](../docs/benchmarks.md#where-the-time-goes) has the command and the columns.

## The machines

Each is a node and a worker, started under `taskset` on cores of their own, so the launcher gives them the flags that a real machine of that size gets. The load is `load --on-workers --own-files --codes-only`, as on 250 machines.
The command and its local worker have no cores of their own, and their time shows as `other`. Every code of every load is checked. Inputs are in the page cache, and the nodes are idle, before the clock starts.

Sixteen such machines are not 250. They share one disk and one memory bus, their network has no latency, and each has 16 times the rows, so its pieces are far larger. The table shows the costs that grow with the rows, and understates those that grow with the machines.

They also share one `--out` folder, where real machines each have their own. Workers that collide when they publish there sleep for a random time, so the tail of `write`, and the idle time in it, are overstated.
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
Their clocks must agree to a few milliseconds. There is no command yet that runs the recorder by itself on such a machine.

## Options that were not taken

These were judged by reasoning, and none was timed.

| Option | Why not |
|---|---|
| Flight Recorder events | A recording starts threads and compiles code of its own, on machines of two cores where compiling is one of the things being measured |
| Phase times in the workers' and nodes' replies | It changes the messages for the sake of a benchmark, and durations don't line up across machines |
| The kernel's `iowait`, or its delay accounting | The first misses a sync that waits for the file system's journal. The second is off unless root turns it on |
| A log line for each search, or each shard's rebase | A node would format hundreds of lines on the critical path. It logs only when no piece is waiting |
