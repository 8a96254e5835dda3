# Checking the promises on real processes

The simulator replaces the network, the disk and Ratis. Bugs in those three, and in the command's exit statuses and files, need real
processes. The check was written from the promises and the docs, apart from the code that it checks. [Its README](../verification/faults/README.md)
says how to run it.

## Cutting the network on one machine

| Option | Verdict |
|---|---|
| Network namespaces and `tc` | Real packets, but it needs root or user namespaces, which CI may not give. Not built. |
| A fault switch inside the transport | It would test a build that nobody runs. Not built. |
| One proxy in front of each node | It can't tell who is calling, so it can't cut one link or one direction. Not built. |
| **A proxy for each pair** | Chosen. |

A node advertises the address that it listens on, which seemed to rule out proxies. But nodes can go by names, and `-Djdk.net.hosts.file`
gives each JVM its own view of them, anywhere in 127/8. The product needed no change. A cut holds bytes and delivers them late, as TCP does.
A one-way cut is harsher than a real one, where lost acknowledgements soon stall both directions: here requests keep arriving while no reply
gets out.

A full disk is `prlimit --fsize` on the running node: writes are cut short and then fail, without a mount. The error is `EFBIG`, so true
`ENOSPC` was left to the runs on separate machines, and so was power loss, since `kill -9` keeps the page cache.

## The checker

General linearizability checkers search for an order. Here version numbers are the order, and codes are permanent, so the final export is the
truth about every earlier answer. The checker knows nothing of hashes, so the order of codes within a version is left to the simulator.

Two things took thought. A refused load can only be seen if it has strings that no other load has, and is not retried: so a tenth of each input
is its own, and three refusals in four are left alone. And several runs of one id may have different inputs, so a version must equal the new
strings of some choice of one run for each part, among the runs that were not refused.

## Results

On one 32-core machine that was busy with other work (load averages of 35 to 130):

| Run | Faults | Confirmed loads | Reads | Time | Violations |
|---|---|---|---|---|---|
| First, with 10 of the trials | 1,233 | 10,415 | 60,229 | 6 min 9 s | 1, below |
| All 13 trials | 1,273 | 11,336 | 62,688 | 5 min 43 s | 0 |
| Seed 2 | 1,241 | 10,180 | 58,218 | 5 min 37 s | 0 |
| Seed 3 | 1,279 | 10,946 | 63,447 | 15 min 37 s | a hang, below |
| Seed 3, with the hang fixed | 1,208 | 11,841 | 52,300 | 4 min 50 s | 0 |
| Seed 1, with the hang fixed | 1,242 | 12,614 | 55,918 | 4 min 18 s | 0 |
| Seed 7 | 1,132 | 11,782 | 52,758 | over 10 min | 15, from one dead election, below |
| Seed 7, with that fixed (1f9905a) | 1,246 | 12,095 | 57,964 | under 6 min | 0 |

On five 2-core virtual machines, all voters, with the clients on a sixth (`bin/faults record`):

| Faults of machines | Faults of writers | Confirmed loads | Reads | Violations |
|---|---|---|---|---|
| 41: power loss (3 of all five at once), partitions (one way too), pauses, disks at 20 operations a second, lossy links | 51 | 4,129 | 19,952 | 0 |
| 37, with every disk at 600 operations a second: power loss (8 of all five), wipes, full disks (6 of all five) | 50 | 4,811 | 22,938 | 0 |

No run found a wrong code or a lost commit. They did find these, all fixed:

- `status` showed a wiped voter as healthy once its replicas were back, though its catalog was not. This came up while writing the rule for
  when a second disk may be taken: an operator had no way to follow it.
- A voter that started while its disk was full exited, because it rewrote a file that had not changed.
- A halted cluster refused loads, but still answered "latest": with version 1, after it had confirmed version 7.
- A failing `load` could end with a stack trace from Netty, when a background call raced the transport's close.
- **A voter hung for good after a failed write**, once in the first four runs, and with another voter restarting the catalog stopped. A thread
  dump showed a deadlock in Ratis: closing the log joins its cache thread while holding the lock that the thread wants. `CacheEvictor` takes the
  thread from the log. A clean run says little about so rare a race, so `CacheEvictorTest` forces it, and hangs without the fix. Restarted from
  its folders, the hung cluster agreed with every answer in the record.
- **A voter stayed a candidate for ever** after its disk was full during an election. Ratis's election thread died when it could not write
  the new term. That voter had the longest log, and the other two had just restarted, so the gate let them elect nobody else. A voter now
  reopens its log when it has been a candidate for 5 s without asking for a vote. Its folder showed something worse: the failed write had left
  the file of its term empty, which counted as damage, so at the next start the whole log would be set aside. One full disk under three voters
  could have done that to all of them. An empty file is now refilled from the log. `FullDiskTest` forces both, and both fail without the fix.

Those runs on separate machines used builds up to bd0f89f. Direct writes came later, so 1b3b84f met 13 power losses on five machines, 6 of
all five at once. `bin/faults record --seed 11` had 26 faults of writers, 2,112 confirmed loads, 9,701 reads and no violation. Beside it
ran 38 loads of 350,000 rows, large enough to be written directly. Afterwards every row still had the code that it was given, the
11,450,000 codes had no gap, and `verify` was clean.

## Relays, crews, the gateway and maintenance

The system then gained relays and the grid, crews, loads that join in turns, direct writes, a new placer, graceful stops, TLS and the gateway.
The 13 trials still passed, but they reached few of these. What the newer pages claim, and what watches it now:

| Claim | Watched by |
|---|---|
| A relay keeps nothing that matters; another takes over | `relays`, `each-relay` |
| Lost history halts the cluster, though the nodes speak through relays | `old-voters-relayed` |
| A crew commits what it lists, and nothing else | Crews that lose, remake and stray, in six trials, under the old rule of whole loads |
| A large load may move its base, and rebase before its turn | `large`, `rolling` |
| A gateway gives the library's answers; a stream without `commit` commits nothing | `gateway-tls`, `rolling` |
| SIGTERM ends with 0; a rolling restart fails no load | Random stops in four trials; `rolling` |
| Nodes join and drain while loads go on | `replace-nodes` |

The checker needed no change: each new client only maps its errors to "refused" or "unknown". The older trials kept their workloads and
seeds, so the new clients are features that a trial asks for. A trial with relays, the grid or large loads also fails unless such a request
was really sent.

| Choice | Why |
|---|---|
| A fan-out of 2 on 7 and 9 nodes | The default needs 33 nodes for relays and 65 for the grid, and a proxy for each pair. |
| Writers with 4 MB, and loads of 30,000 to 90,000 rows | "Large" is relative to a writer's memory. Loads of 64 MB would make records of gigabytes. |
| pyarrow in helper processes | It is what users run, and the product has no Flight client. |
| Crews inside the recorder, at two places in the network | Spark takes longer to start than a round of faults lasts. |

| Run | Faults | Confirmed loads | Reads | Time | Violations |
|---|---|---|---|---|---|
| Seed 31, the 13 older trials (ee02330) | 1,246 | 13,262 | 66,379 | under 7 min | 0 |
| Seed 40, the 7 new trials | 657 | 9,526 | 40,756 | under 6 min | 2, from SIGTERM |
| Seed 40, all 20, with that fixed (3906ea4) | 1,923 | 19,239 | 97,922 | 10 min 14 s | 0 |
| Seed 41, 9 at once (f66989e) | 2,017 | 18,883 | 99,237 | 8 min 44 s | 2 from SIGTERM, and 2 from a wrong trial |
| Seed 41, with those fixed (72e74bc), beside the next | 2,036 | 19,081 | 98,977 | 9 min 56 s | 0 |
| Seed 52 (72e74bc) | 2,001 | 18,696 | 96,405 | 9 min 38 s | 0 |

The simulator passed seeds 7,300,000 to 7,301,499 at ee02330, 7,400,000 to 7,401,999 at 3906ea4, and 7,500,000 to 7,502,999 at 72e74bc.

Again no code was wrong and no commit lost. These were found and fixed, each with a test that fails without the fix:

- **A node that got SIGTERM while it started exited with 1**, and blamed its folder: the signal interrupted the starting thread, which closes
  any file in use. The first fix left a window while the command line was read, and the next seed fell into it twice. A server now takes the
  signal first of all, and is never interrupted.
- A command that got SIGTERM before its shutdown hook was in place printed a stack trace.
- **Two failures claimed that nothing was committed, without knowing it.** A writer interrupted while it rejoined its load skipped its withdrawal
  and said `UNAVAILABLE`. `Dictionary.load` said `DAMAGED` when it could not read its codes back from a spill file, after the commit. Both came
  from reading the code; no trial interrupts a library's thread or damages a client's disk. `OutcomeTest` forces them.

The wrong trial was `each-relay`. It borrowed the random rounds' split, which on more than three nodes cuts off two, and then demanded progress.
It now cuts off one.

## Before the first release

Joins in a mass start, the witness, merges that take turns, interrupts, read-ahead inside lookups and reads that go round a paused node came
after those runs. So the check was repeated, with the gaps that mattered most filled by scripts that are not kept. No code was wrong and no commit lost.

| Run | Commit | Faults | Confirmed loads | Reads |
|---|---|---|---|---|
| Seed 8675, all 20 trials, in under 9 min | 73c3cc2 | 1,922 | 21,969 | 95,546 |
| Seed 8677, six short trials | 83d1a78 | 114 | 2,321 | 13,695 |
| Seed 8679, the quick run | 2c8a607 | 51 | 410 | 1,807 |
| `record --seed 8676`, five 2-core machines, 410 s | 73c3cc2 | 28 of machines, 73 of writers | 6,078 | 31,104 |
| The same machines, three rival writers of 1.5 million rows a load | 73c3cc2 | 10 power losses, 5 of all five | 60 | |

The 28 were 9 power losses (6 of all five), 2 wipes, 8 partitions (4 one way), 5 pauses, 3 slow disks and a lossy link. The simulator passed
seeds 8,600,000 to 8,603,999 at 73c3cc2.

A Python script, which shares no code with the product, then ran rival loads from Parquet to Parquet on one machine, with pinned encodes and
decodes beside them. Nodes had no `--memory`, but for 640 MB under the loads in 32 parts. They were killed (all at once too), paused, stopped and
wiped. Writers were killed, paused and stopped, and Spark's executors and drivers killed and executors paused. Afterwards every row's code was
compared with the export, each version with its load's strings, and `count` of the loads' bitmaps with a distinct count of the inputs. Two
codes swapped in the export failed the check each time.

| Loads | Commit | Faults of nodes, of clients | Confirmed loads | Rows checked | Codes | Reads |
|---|---|---|---|---|---|---|
| 2 to 5 million rows, 4 nodes | 73c3cc2 | 13, 16 | 31 | 114 million | 19 million | 145 |
| The same, 3 nodes | 73c3cc2 | 19, 19 | 57 | 230 million | 35 million | 320 |
| The same, in which a node ended (below) | 2c8a607 | 14, 20 | 27 | 131 million | 20 million | 231 |
| The same, with only UUIDs | 2c8a607 | 10, 7 | 23 | 101 million | 15 million | 152 |
| 6 to 8 million rows in 32 parts, 4 shards | 83d1a78 | 17, 5 | 11 | 93 million | 14 million | 154 |
| The same, 2 shards | 83d1a78 | 15, 5 | 10 | 83 million | 14 million | 201 |
| Two PySpark applications of 3 executors, and a command | 73c3cc2 | 31, 32 | 192, 152 by Spark | 69 million | 11 million | 258 |
| The same on 5 nodes, with `--repair-after 3` and Spark's timeout at 2 s | 83d1a78 | 21, 37 | 113, 74 by Spark | 40 million | 7 million | 134 |

**One run failed: a paused node ended without a word**, so the cluster did not heal and `verify` could not reach it. Every code was right. The
node woke 0.15 s before the script resumed it, in the second in which the shell that had started the script exited, and a writer that was paused
then was interrupted too. That points to a SIGHUP: Linux sends one, and then SIGCONT, to a process group that is orphaned while a member is
stopped. The exit status was not recorded, but a paused node that is sent those two signals ended in the same way, with 129 and nothing in its
log. A server now treats SIGHUP as it does SIGTERM (c6793e4). The same seed, with a shell that stayed, then had no violation.

Two guesses were wrong:

- `POSIX_FADV_DONTNEED` was meant to make the nodes cold, but it spares mapped pages: in the first run a median of 95% of the pack files stayed
  cached. The later runs first paged the mappings out with `process_madvise`, which left 63% in the second.
- 32 writers were meant to make merges large enough to take turns, but none of 19 stacks sampled in a merge was on that path. A build in which
  every merge takes its turn passed 2,000 seeds of the simulator and the quick run.

### Two runs that were not clean

Both are of seed 9105, all 20 trials, at c6793e4. Neither had a wrong code, a lost commit or a false exit status. **Neither was clean.**

| Run | Faults | Confirmed loads | Reads | Violations |
|---|---|---|---|---|
| In the background of a shell that exited, beside the whole test suite | 1,855 | 22,865 | 100,176 | 3, from one node |
| In the foreground | 1,848 | 22,092 | 90,795 | 1 |

In the first, a node of `lost-disks` was paused in the second in which that shell exited. It woke, logged that it was stopping, and stopped, so
the trial waited in vain for it. A small program, paused in the same way, got SIGHUP and then SIGCONT from the kernel. So keep the shell that
starts the check alive. In the second run that trial was clean.

In the second, a writer in `three-a` was signalled while its JVM was still starting. The JVM printed `InternalError: Bad level: 3` with a
trace, and exited with 1. That status is true, but the check wants a sentence and no trace. The check stayed as it was, and the launcher now
[blocks the signals](signals.md).

## 72 nodes, hung disks, clocks and writers that lose power

All at 93d5aea, on virtual machines, for 22 core-hours. One cluster had 72 nodes on 12 machines of 2 cores, each machine a rack, with relays
and the grid at their defaults; the nodes' counts of requests show that both were used. The other had 3 nodes on 3 machines. Both had
`--abandon-after 5`. No code was wrong and no commit lost, but **a writer's power loss left an output folder that no command would use** (below).

Beside `bin/faults record` ran Python clients that share no code with the product, and are not kept: loads in parts, from Parquet to Parquet
with `--sync`; rival loads of up to 400,000 rows from standard input, as text, CSV and Parquet, some of them killed; and
latest and pinned reads. Every row's code and every read was compared with the export, and each version with its load's strings.

| Run | Faults of machines | `record`: faults of writers, confirmed loads, reads | Python: versions, rows, reads |
|---|---|---|---|
| 72 nodes, 32 writers a load, seed 9301, 440 s | 5 power losses of nodes (2 of all, 1 with a wipe), 5 of writers, 6 partitions (3 one way), 2 pauses, 2 full disks (1 a writer's), a lossy link | 62; 3,531; 24,428 | 390; 50 million; 446 |
| 72 nodes, 200 writers a load, `--repair-after 10`, seed 9302, 270 s | 3 hung disks (2 the leader's), 3 clock steps, 2 power losses (1 of all), a one-way partition, a full disk | 23; 1,221; 12,690 | 54; 11 million; 98 |
| 3 nodes, seed 9301, 440 s | 6 hung disks (3 the leader's, 1 of all), 4 clock steps, 2 full disks (1 of all), 3 power losses of the writer | 67; 7,779; 39,161 | 250; 30 million; 160 |
| 3 nodes, seed 9302, 270 s | 3 full disks (1 of all), 3 disks at 10 operations a second, the leader's disk hung | 32; 3,856; 22,756 | 136; 15 million; 89 |

Of the Python clients' versions, 40 had 32 parts and 7 had 200. A hung disk is `fsfreeze` for 18 or 20 s. The clock steps were an hour or a
day, either way, and each was undone by another.

| Claim | Seen |
|---|---|
| One machine's fault costs only time | `record` went at most 6 s without a commit. A leader with a hung disk gave up its lead, and reads went on with all three disks hung. |
| Every node loses power | Commits resumed 9 and 15 s after the loss, and after 25 s when a partition cut into the restart. |
| Faults during a first start | Power was cut with 14 of 72 nodes joined, the network with 53, and each machine's nodes were killed at its first join. Each time 72 nodes came up, once each, and a load decoded and verified. So too with power losses before any join. |
| `--sync` keeps files | All 1,371 outputs confirmed shortly before a power loss were whole, and in their manifests. None of the 69 without `--sync` was both. |
| An aborted load's files are removed | Five machines' disks were hung so that a load could not commit, and its writer lost power. Its 54 pack files were gone, and not held open, once it was aborted; those of a machine that was off went after it started. |

The Python checker caught each planted error in the two runs that had them: two swapped codes, a stale "latest", a wrong read, a missing output,
a refused load that committed, and outputs without `--sync` passed off as synced.

**The violation.** Claims and manifests were renamed into place before they were synced, and one that can't be read stops every command in its
folder with `is damaged. Restore it or remove it.` After a power loss they were empty:

| The writer lost power | Empty | Then |
|---|---|---|
| During a load, with or without `--sync` | its claim | The same `--id` exits with 1, as does every other part that shares the folder. The load's other writers wait in vain. |
| Just after exit 0 with `--sync` | its claim, whose removal was not synced | The files are whole, but `decode` refuses the folder. |
| Just after exit 0 without `--sync` | its manifest | The load can't be run again to remake its files. |

Removing the empty claims let the loads go on. Both kinds of file are now [flushed first](output-folders.md#flushing-and-folders-inside-inputs).

Killed writers also left their copies of standard input behind, which [has been cured since](output-folders.md#what-a-killed-command-leaves).
And three loads with `--timeout 2` said `No replica of shard N can answer` and named one node, when only one machine had a fault. It now says that none has answered.

Three guesses were wrong:

- Whole files seemed to be all that `--sync` had to show, and the checker looked only at them. The reruns found the claims.
- A disk that was filled did not stay full, even with a loop that kept filling it. Large loads were refused, and small ones still committed.
- Faults at fixed times after a mass start all missed the joins, which take about a second. Later ones waited for the first join in a log.

## The release

The check was made three times, each by models that had not written the code, since each of the first two led to small fixes. **No run broke
a promise.** A load is counted once it is confirmed. The scripts beside `bin/faults` share no code with the product, and caught the errors that
were planted in their records.

| Commit | Run | Faults | Loads | Reads |
|---|---|---|---|---|
| fc5befb | `bin/faults run`, seeds 9105 and 64271 | 3,779 | 42,294 | 194,757 |
| | `record` on virtual machines: 72 nodes, 3 nodes, and 5 voters with TLS, with the faults of the section above | | 17,962 | 111,396 |
| | Rival Parquet loads on nodes of 256 MB, bitmaps and PySpark: 7 runs, 328 million rows | | 216 | 670 |
| d78a9a9 | `bin/faults run`, seeds 9105 and 731942 | 3,764 | 41,877 | 191,923 |
| | `record` on virtual machines: 72 nodes and 3 nodes | | 12,306 | 71,700 |
| | Two of the Parquet and PySpark runs again: 193 million rows | 88 | 78 | 306 |
| **8b7bf7b** | `bin/faults run`, seed 9105 | 1,939 | 19,912 | 98,926 |
| | `record` on virtual machines: 72 nodes and 3 nodes | 81 of nodes, 170 of writers | 13,781 | 77,957 |
| | The PySpark run again: 79 million rows | 45 | 36 | 170 |

The 1,939 were 767 of the network, 339 of writers, 238 pauses, 222 kills, 94 full disks, 71 SIGTERMs, 71 flipped bits, 68 wipes, 62 rollbacks
and 7 changes of membership.

After a writer's power loss no claim or manifest was damaged, and every output that had been confirmed with `--sync` was whole. The simulator
passed 3,000 seeds from 41,700,000 at fc5befb, 3,000 from 88,410,001 at d78a9a9, and 2,000 from 99,520,001 at 8b7bf7b. One more PySpark run at fc5befb was void: its script never
gave the drivers a job.

| Found | Cure |
|---|---|
| A server that had been signalled said `Interrupted.` in place of its own error | d78a9a9 |
| Another user's half-written claim could fail a load whose files were whole | d78a9a9 |
| An interrupted `create` can exit with 1 though the dictionary was made | The manual had claimed too much, and now says so |
| A node that was stopped just after its start took the whole 20 s. A replica that opened after the signal could still take new loads | 8b7bf7b |
| `/restartable` said yes while another voter was stopping. Stopping a second one then cost 3 s without a catalog | 8b7bf7b |
| `/restartable` does not wait for a stopping node that is no voter, and hears of a voter one pulse late | None: a rolling restart waits for each exit |
| A node that is stopping may log that a file "was replaced", or a trace from Ratis | None: nothing follows from either |
| `--sync` flushes the entry of `--out` in its parent only if that run made the folder | None: a journal flushes it anyway |

The 72 nodes confirmed 3,531 loads at 93d5aea and only 1,369 at fc5befb, which looked like the cost of
[sharing memory between loads](review.md#three-more-ways-to-run-a-node-out-of-memory). But those were different machines. In turns on the same
ones, for 52 s each, 93d5aea confirmed 376, 377 and 403 loads, and d78a9a9 377, 423 and 332. Those turns had no loads in 32 parts.

## Planted bugs

Each was one edit to the product, run against `three-a` alone unless another trial is named.

| Bug | Caught by |
|---|---|
| Any voter answers "latest" from its own state | the checker: 9 stale answers in 17,459 reads |
| A withdrawal that got no answer counts as a refusal | the checker: a refused load appeared, and another committed before its retry began |
| No rebase | `verify`, within 17 faults |
| Lookups trust the hash | `verify` of the 10-bit dictionary, within 19 faults |
| Page checksums are not checked | a replica never healed |
| One replica is a majority | **missed** by `three-a` and `lost-disks`; caught by `no-majority` |
| No rejoin gate | **missed** by `three-a`; caught by `forgetful-majority` |
| Packs are not synced | power loss on all five machines: confirmed strings were gone, and loads stopped |
| The gateway keeps "latest" for half a second | the checker, in `mixed` (the quick run): stale answers by JSON and by Flight |
| Flight commits a stream that ended without `commit` | the checker, in `mixed`: a refused load appeared |
| The leader forgets a crew's fourth contribution | `mixed`: a contribution had no codes |
| A relay of the grid swaps two writers' answers | the checker, in `each-relay`: wrong codes |
| The rebase before the turn drops nothing | the checker, in `mixed`: strings with two codes |
| The third block of a direct write is skipped | `mixed`: the cluster never healed |

The wrong guess was that enough random faults would reach everything. They don't reach bugs that need a particular second fault within
milliseconds, or three faults in a set order, and the rule of one lost disk at a time keeps them further away. `forgetful-majority` was written
because of that miss.

## Not covered

- A disk that loses its own cache. The machines' power loss keeps direct writes, synced or not, and the simulator's disk stands in for
  them. `strace` of one load shows the right order: the direct blocks, the tail, `fdatasync`, the rename, and the folder's `fsync`.
- Clusters of more than 72 nodes, or of more than 12 machines. Hung disks, clock steps and clusters of more than 9 nodes have met only the
  runs on virtual machines, without TLS; `bin/faults run` has none of them. No disk hung for over 26 s, and none hung for reads.
- `bin/faults` loads at most 150,000 rows, from text files, into nodes of 256 MB. Bitmaps, counts, Spark and cold reads have met faults
  only in runs by scripts that are not kept: with no cut links or full disks, and at most 8 million rows in a load. Parquet loads have met
  those two with at most 800,000 rows.
- Spark's `OUTCOME_UNKNOWN`, and a source that changes under a job. Only one of Spark's loads was refused.
- Merges that are large enough to take turns, and more than 200 writers.
- `--sync` on a file system other than ext4, or for a command other than `load`. An interrupted thread in the library has only its own tests.
- Nodes of different releases.
- Roles, and credentials that expire or are withdrawn under load. The network between a caller and the gateway never fails.
- Replacing every seed: `replace-nodes` keeps the first.
- The removal of an aborted load's files was watched once, in an empty dictionary. `bin/faults` sees only that `status` no longer lists it.
- A seed fixes the choices of faults and strings, not the timing, so a failure may not repeat. Its record and logs are kept for that reason.

## Faults that chance does not reach

The first release could lose confirmed data in several ways, and over a thousand random faults met none of them. Three things were missing. A full disk
fails every write, where the bugs needed one call to fail and the next to succeed. A cut delays bytes only while their connection lives, where the bugs needed a
message to outlive its sender. And the check believed `status` and `verify`, so damage that they missed was noticed only if a later fault happened to
take the other copies.

| Failing one disk call | Verdict |
|---|---|
| A switch in the product's `Disk` | It tests a build that nobody runs, and Ratis did not use `Disk`. Not built. |
| `strace -e inject` | It counts calls for each thread, and its orders can't be changed while it runs. Not built. |
| FUSE, or device-mapper | They need privileges. Not built. |
| **A preloaded library** | Chosen. It needs `gcc`, as the models do. |

Failing call number n for every n, as the simulator can, would take hours of restarts. So the unit is a *site*: a call, and a file's name without its numbers.
The library fails the first site that it has not yet tried, so nobody keeps a list. That paid at once: the catalog's files were all replaced in the same
release, and the trials went through the new ones unchanged.

The cold start runs on a copy. In place it would have had to stop the clients and then roll the cluster back behind them. The copy's nodes keep their names
and port, in another part of 127/8, so they don't take themselves for a moved cluster. One wiped disk can't show one damaged disk, since a third copy is left.
So the trials of damage harm two nodes in turn, and wipe the third.

Each new trial was run against the first release, and at first two kinds passed there:

- **Failing the log's next write under load** gave no violation in 18 turns. The loss needs the failed entry to be a commit. With the clients stopped, and the
  failure set between a load's rows and its commit, a confirmed version was lost at the first or second turn.
- **Late messages** displaced a node only for moments, unseen. Held joins had mostly been meant for a node that did not lead, and were nearly all delivered
  beside a fresh join, which put things right. Now messages are held for each receiver, half of them arrive while the cluster is calm, and the check looks a second later.

| Trial | On the first release |
|---|---|
| A disk call of the catalog fails, once or for a while | The cold start lacks a confirmed version. |
| `damaged-data` | Strings are gone, after the files were replaced by their first halves. |
| `damaged-catalog`, `damage-under-load` | No voter has an undamaged catalog. |
| `late-messages` | Running nodes lose their addresses. |

Failing the calls in `data/` is there to keep what was already right: no loss is known from it. With a failed sync of a pack file ignored on purpose,
`data-keeps-failing` lost strings. Replacing a file by a sound copy was added last, after reading
the new log's code: [that lost versions too](disk-checks.md#a-sound-copy-in-a-logs-place).

A cold start ends when the wiped node has been refilled and verified, so its time grows with the dictionaries: 8 s at the start of `late-messages`, and 20 to 30 s at
3,000 versions, with a load average of about 170 on 32 cores. When the load average passed 400, it and `gateway-tls` each broke the 90 s limit twice. The
files showed the refill still going on, at about 4 MB in 45 s, and `verify` named no other node. `replace-nodes` broke it then too, with 123 of 142
replicas moved. The limit was left as it is.

## The check of the second log

The catalog's log, node identity, the checks of disks, lost history, outputs and the codec were all replaced after the release. A model that had
written none of that made this check. **No run on real processes gave a wrong code, lost a commit or ended with a false status.** **But neither full run was clean**, and one
fault is still open. Every violation below follows from a wait of over 90 s.

| Commit | Run | Faults | Confirmed loads | Reads | Violations |
|---|---|---|---|---|---|
| fd8da37 | `run --seed 58213`, ten trials at once on a share of about 4 cores. Stopped after 11 minutes, with 2 trials ended. | 340 | 79 in those two | 167 | 6, from three waits |
| c9a3230 | The same seed, all 28 trials, three or four at once on each of eight 8-core machines | 2,795 | 74,282 | 330,034 | 2, from one wait in `replace-nodes` |
| c9a3230 | That trial and seed, alone on one of them, to find the cause | 106 | 2,105 | 7,920 | 0 |
| 5103d11, without f762959 | Seed 58217, all 28 trials, two at once on each | 2,560 | 66,899 | 282,305 | 7, from [one node that never healed](#a-node-that-falls-behind-can-fill-its-heap) in `gateway-tls` |

**The waits of seed 58213 ran out on crowded processors.** In each a wiped or rolled-back node was still copying, its files were growing, and `verify` named no
other node. In the first run a node of a cold start had run for 3.7 s, while its threads had queued for 154 s. In the second the load average was 51 on 8 cores, the
node needed 84 s for its first file, and the cluster was whole 31 s after the limit. Alone, the trial's longest healing took 9 s. One trial keeps about 8 cores
busy, now that it starts copies. A node repairs its shards one round trip after another on half of its cores, so a slow scheduler multiplies.
The wait in `replace-nodes` was for a rolled-back node under load, so the fault below may have had a part in it.

The new log had never lost power. `bin/faults record` ran on a sixth machine against five of 2 cores. The rows with 3 voters were a second cluster on three of the same
machines, at the same time. Disks were held to 600 or 1,000 operations a second for most of each run, so that a sync took time.

| Commit | Voters, seed | Power losses (of all machines) | Other faults of machines | Faults of writers | Confirmed loads | Reads | Violations |
|---|---|---|---|---|---|---|---|
| fd8da37 | 5, 58214 | 13 (9) | 4 partitions, 2 pauses, 2 slow disks, a lossy link, a wipe | 32 | 4,910 | 25,737 | 0 |
| fd8da37 | 5, 58215 | 10 (7) | 2 partitions, a pause, a slow disk, a drain | 28 | 1,252 | 7,227 | 1, below |
| fd8da37 | 3, 58216 | 10 (7) | The same, with a wipe for the drain | 27 | 1,821 | 9,898 | 0 |
| 17664a2 | 5, 58215 | 10 (7) | As for this seed above | 25 | 2,225 | 13,359 | 0 |
| 17664a2 | 3, 58216 | 10 (7) | As for this seed above | 32 | 2,100 | 11,626 | 0 |
| 5103d11, without f762959 | 5, 58218 | 9 (7) | 2 partitions, a pause, a slow disk, a drain, a wipe | 19 | 1,902 | 10,349 | 0 |
| The same | 3, 58219 | 9 (7) | The same, without the drain | 26 | 1,799 | 9,266 | 0 |

Power failed on every machine straight after each drain, and again some 5 s after each wiped voter had started. The one violation was the script's: it took
two killed nodes for running and never started them. The cluster named both, waited, and was whole once they ran.

### A node that falls behind can fill its heap

This was left open then; [catching-up.md](catching-up.md) has its cause and its cure. In `gateway-tls` a node of 256 MB was rolled back, under about 13 loads a second into 256 shards. Its first repair took 9 s, and the next file came 98 s later.
Meanwhile it staged every new load, and a shard that is behind lets go of no committed segment. After 1,800 files its heap held 434,604 `StagedSegment`s, and it
spent most of its time collecting garbage. It neither answered nor exited, and six minutes after the loads had stopped it still had 1,687 files. It was then killed so
that the record could be judged, which accounts for five of the seven violations. Loads went on through the other two nodes, and every code was right.

The machine was busy at first, but idle in those six minutes, so this is not only a want of processors. Nothing bounds what a node stages while it is behind. Two
things were read but not measured: a repair's gap ends at each load that is staged here, so it needs many passes; and `Shards.sweep` walks every staged segment at each pulse. The likely
cure is for a node that is far behind to stage nothing until it has caught up. Whether the first release does the same was not tried.

### What the simulator found

Seeds 1 to 6,000 found three faults in the product. Each now has a test that fails without its cure, and seeds 1 to 7,000 then passed,
as did 1 to 4,000 at f336e58.

| Seed | Fault | Cure |
|---|---|---|
| 687 | A late pulse from a lost history stopped a replica's repairs for good. | f9234a1: a pulse's version counts only until the next pulse. |
| 1706 | **A committed entry was overruled.** A voter's copy missed the original's answers twice and opened its gate. It heard the original later, but only a shut gate gave way, so it voted with a stale floor. | 5103d11: an open gate gives way too. [A copy that never hears the original](catalog-review.md#what-is-left) still votes. |
| 4758 | A new leader remembered a moved voter at its first address, and took the node there for it. When that voter was lost, `drain` reported success and the vote never moved. | 5103d11: an address is forgotten once another node answers there. |

### The tests that had been replaced

The checker in `bin/faults` is unchanged, and so are the 20 older trials' faults, seeds and limits. The log's storms are stricter than the tests on Ratis were, but
about a dozen of those had no successor: among them another cluster's folder, damage to every voter, a cold start behind the one voter that is ahead, a refill with no
commits, other seeds, and a folder in use. `ReturningDisksTest`, `LeadershipTest` and `ClusterTest` have them again, and the code passed them all. The simulator had stopped
harming a sole voter's disk; it now spares only that voter's log. It still does not empty the only seed after the log has moved away, which would found a second cluster.

The record did not then hold `resume`, retired codes, marks, output manifests or `--split` against their promises.

## The check of `give-up`, `resume`, marks and the rule

Membership, the guard on misses, catching up, the rule for values and outputs had all been rewritten again. A model that had written none of that made this check.
The runs shared 18 machines of 8 cores, with one to three trials on each, and Flight included. **No run gave a wrong code or lost a commit.**

| Commit | Seed | Trials | Faults | Confirmed loads | Reads | Violations |
|---|---|---|---|---|---|---|
| 395e6d5 | 1 | The 28 older ones | 3,177 | 117,853 | 471,788 | 4: [a slow refill](#verify-held-up-the-repair-that-it-was-waiting-for), and a trial that relied on chance |
| aa91413 | 1 | The six new ones, as first written | 1,134 | 18,995 | 89,472 | 63, all the new trials' own mistake |
| a99527c, with a73d035 | 1 | All 34 | 3,831 | 86,971 | 382,442 | 0 |
| The same | 2 | The new ones, and `gateway-tls` | 1,041 | 24,858 | 113,643 | 0 |
| a3f2800 | 3 | All 34 | 3,907 | 88,293 | 387,372 | 0 |
| 71181ca | 1 | All 34 | 3,791 | 86,132 | 378,294 | 0 |

A `give-up` counts among the faults. The last run had 427 of them, 72 calls of `resume`, 78 of `alter`, 588 loads refused for their spellings, 86,960 marks
accepted and 1,299 refused, and 167 outputs read and 539 refused.

### Verify held up the repair that it was waiting for

In `gateway-tls`, each cold start took longer than the one before: 9 s at first, and over the limit at 9,040 versions, for only 21 MB. Loads go on meanwhile, so
a slow refill makes the next one slower still. Earlier misses of this kind had been put down to crowded processors, which was only part of it.

We started the failed copy again by hand, with one folder empty. The refill took 47 s while `verify` was polled, and 29 s while it was not.

| Change | Seconds, with `verify` polled (one run each) |
|---|---|
| None | 47 |
| A holder has a queue for repairs' reads. They had shared one with `verify`'s checks of shards, which sends dozens at once, so each round trip waited for all of those. | 17 |
| Also, a window of versions is filled by the segments that they really have. It had been sized as if each touched every shard, and a pass costs a round trip and a slab for each shard. | 10 |

The manual tells operators to poll `verify` after replacing a disk, so they would have met the first. `RefillTest` fails without either change. A window still ends at 1,024 versions,
which bounds what a shard that nobody can supply costs at each retry. `three-a` now takes 9 minutes, where it took 18.

### Judging a lost history

The checker rests on one final export being the truth about every answer, and a `resume` breaks that. Cutting the record by time would not do, since a reader may hold a lost version
across the restore. So each call names its history, and a trial exports each history before it destroys it. Every older rule then applies to each history unchanged. The price
is that the clients are stopped at the moment of the loss, though they run during the halt and the `resume`.

Marks are judged by their meaning, and their eras are never parsed: two must mix exactly when the earlier version is among those that both lists of versions share.

| Planted in the product | Trial | Caught by |
|---|---|---|
| Marks mix whatever their eras | `forks` | 428 violations, the first of them marks of two histories that mixed |
| `resume` retires one code too few | `resume-restored` | Resumptions that nobody asked for, and a client that stays halted |
| The leader does not judge spellings | `spellings` | Over 12,000 violations, the first of them ids with two codes |
| Readers take incomplete outputs | `forks` | 5 violations: folders that gave back other rows |

Three mistakes were the check's own:

- A reader of a lost version is told `NOT_FOUND` after the `resume`, and the recorder allowed only errors that an outage explains. The manual says that such a reader fails. That kind is now allowed
  for abandoned histories alone.
- The first writer of outputs was killed so reliably that no output was ever read, and the rule passed with nothing to judge. Only the table of counts showed it. Half of its runs are
  now spared, and a trial fails unless some output is read.
- `old-voters-relayed` stopped its clients after two seconds, and at its end required that one had used a relay, which only a load in parts does. It now starts them again after the recovery.
  Its faults, seed and limits are the same.

### What others had changed in the check

| Change | As strict? |
|---|---|
| Each trial runs `init` | Yes. |
| The dictionaries are `--as bytes`, and Flight no longer sends `exact` | For codes, yes. But no load met the default guard on spellings. `spellings` now does. |
| With fewer than five seeds, a watcher runs whatever `give-up` `status` prints | No: it would have hidden a cluster that needs an operator for a plain lost disk. It must now find that another node has restarted since all was last well, which is the documented price. |

[The README](../verification/faults/README.md#the-record) says what the record still lacks. No machine lost power in these runs.

## The runs for 0.4.0

| At | Run | Result |
|---|---|---|
| d4bcf397. Of what servers run, only the rules for spellings changed later. | `bin/faults run --at-once 4`, on 14 cores | All 35 trials: 3,981 faults, 78,714 confirmed loads, 377,708 reads and no violation |
| 5277f4ef | `bin/simulate run 700001 5000` | None failed. At 8df2a975 one of these seeds had shown [a fault of the simulator](bugs/simulated-rename-undoes-a-replacement.md). |
| 72395e17 | An independent tester's (a model's) own recorder, with crews, JSON, Flight, commands and Spark, and 8 restores | 2,738 confirmed loads, 11,192 reads and no violation |

## The runs for 0.5.0

These were the first of every trial on the new engine. A model that had not written the day's changes made them. **No run gave a wrong code or lost a commit.** One trial failed through its own mistake,
and [six fresh seeds of the simulator failed](#six-seeds-in-3000).

They were not one `bin/faults run`. Each trial ran by `--only`, which keeps its seed, three to six at a time on 10 to 23 cores of a busy machine (load averages of 40 to 290), and on the newest commit that had been built.
The 43 clean trials of seed 1 add up to 4,930 faults, 111,191 confirmed loads and 520,107 reads. The last commit, c64d2abd, met 25 of the 43, and none of those that fail disk calls. a8459b93 came later, and changed only `--own-files`.

| Seed | Commit | Trials | Faults | Confirmed loads | Reads | Violations |
|---|---|---|---|---|---|---|
| 1 | 0be75d71 | `lifetimes`, `joined-loads` | 268 | 4,531 | 28,851 | 0 |
| 1 | a01e4054 | `moving-in`, `s3`, `workers`, `dead-neighbours`, `steady-loads`, `failed-disks`, `backups`, `damaged-data`, `large`, `data-fails-once`, `damage-under-load`, `data-keeps-failing`, `four-moving`, `three-a`, `gateway-tls`, `relays` | 2,071 | 43,001 | 199,562 | 0 |
| 1 | 11baa8ba | `rolling`, `replace-nodes`, `resume-restored`, `late-messages`, `resume-lost-majority`, `resume-old-catalogs`, `give-ups`, `spellings` | 962 | 24,526 | 111,604 | 0 |
| 1 | 11baa8ba | `forks` | 68 | 4,391 | 20,188 | 1,612 |
| 1 | bd151330 | `six-moving`, `five` | 505 | 7,680 | 45,066 | 0 |
| 1 | 33961979 | `forks`, `three-b`, `damaged-catalog`, `catalog-fails-once`, `each-relay`, `catalog-keeps-failing` | 869 | 19,874 | 78,454 | 0 |
| 1 | c64d2abd | `lost-disks`, `forgetful-majority`, `no-majority`, `gone-for-good`, `one-at-a-time`, `old-catalogs`, `old-voters`, `snapshot`, `old-voters-relayed` | 255 | 11,579 | 56,570 | 0 |
| 2 | c64d2abd | `damaged-data`, `relays`, `lifetimes`, `s3`, `workers`, `damage-under-load`, `moving-in`, `large`, `forks`, `backups`, `gateway-tls` | 1,572 | 32,400 | 157,581 | 0 |
| 2 | c64d2abd, in sessions | `four-moving`, `steady-loads`, `joined-loads`, `rolling`, `failed-disks` | 436 | 9,037 | 51,511 | 0 |

Seed 2 was also meant for `dead-neighbours`, `data-fails-once`, `replace-nodes`, `resume-restored`, `three-a` and `late-messages`, but the time ran out.

### A fork that outgrew the lost history

The operator in `forks` resumed after the lost history's highest code. This time the fork had passed that by 131 codes, and since 12d10aa9 `resume` refuses a code below the surviving size, as the manual says.
The trial repeated the refused call for three minutes, and all of its violations that were not that refusal followed from the wait.

33961979 keeps the first code, the seed, the timing and the limits. A refusal is excused only if a new client's list of versions shows that loads alone have passed the code, and the operator then goes above them.
Whether a run takes that path is still chance. A copy that gave the fork 25 s in place of 5 took it six times, with no violation.

### What the trials don't reach

| New path | Why not | Checked instead |
|---|---|---|
| Spare copies that follow the commit | The largest loads have too few new bytes. | The simulator, and a script that is not kept, at 11baa8ba: 30 loads of 400,000 new strings into three nodes of 256 MB. 28 had a fault within 0.45 s of each node's first file, 24 of them before any second file: 11 wipes, 6 kills of one node, 5 of two, 3 of all, and 3 pauses. Every row's code was the export's, with no gap, and `verify` was clean. |
| Loads that give way to small reads | The nodes have no session of their own. | The row "in sessions", whose launcher ran each node under `setsid`. Lowered threads were seen on each node of `four-moving`. |

Workers and S3 are in the fault check, but not in the simulator. There imports, erasures, backups and lifetimes run only in the fifth of the seeds that have several dictionaries, and never with the drills that lose history.

### Six seeds in 3,000

At c64d2abd the whole suite passed, with `SimulationTest`'s seeds 1 to 4,000 and every planted bug. But `bin/simulate run 5100001 3000`, in six pieces, failed six. None has a wrong answer or a lost commit.
Whether earlier commits have these faults was not tried.

| Seed | What happened | Cause |
|---|---|---|
| 5101400 | A call of `getOrAssign` waited, with nothing sent. | After a batch, `Batcher` lingers for a quarter of that batch's time, with no bound. The client's clock had stepped during the batch, as it would seem to after a long pause. |
| 5102607 | A backup waited minutes for one request. | `LocalCarrier.fetch` waits 5 s more in each round, even when the earlier rounds failed at once, and so far beyond its deadline. |
| 5101262 | A part waited past its timeout for another that had given up. | The leader's count of steps went from 6 to 5 and back for ever, and `Load.awaitLeader` takes each rise for progress. |
| 5102912 | A drain was undone. | A new node's disk failed as it wrote its id. It was drained, joined again with no id, and was taken for a new machine. It had no replica. |
| 5101898, 5102312 | No client could reach the cluster. | The simulator's mistake: two of the clients' three addresses had been vacated, and a drill then stopped the node at the third. |

The first two waits now have bounds, and their seeds pass. `BatcherTest` and `BackupTest` each have a test that fails without its bound.

**Why the count fell.** The other part had sent its strings but not its tally. So the load was staged, could not be proposed, and was staged again every 0.4 s. Each round counted from nothing,
and took the nodes' word of old copies for new work. Now the count carries over, and a node's first answer in a round only sets its mark. `WritersTimeoutTest` hung in 4 seeds of 4 without this (six nodes; 1 of 4 with three).

| Other option | Why not |
|---|---|
| The writer remembers the highest count | A new leader starts from nothing, so its real work would not count. |
| Only carry the count over | It would then rise for ever. |
| Also count a rebase that has not been answered yet | We guessed that the false progress had been keeping long rebases alive. It had not: with rebases held back for 100 s, 7 of 8 loads already timed out. A rebase must end within `--timeout`, as before. |

**The drain.** A node now repeats its Join under the id that it was given, even if its disk has refused that id (`OperatorsChangesTest`). A first version took on the whole identity before the write.
That let it answer pulses as a member that its disk did not yet name, so it was dropped. A node that never got the reply, or restarts with nothing stored, still looks like a new machine.
To tell those apart the catalog would have to store which process it had admitted.

**The clients' addresses.** The drills stop the same nodes as before. Only if that leaves nobody at the clients' addresses do new clients get one more, until the calm (`DetourTest`).
Sparing the last such node would have lost the case, and always giving current addresses would have stopped testing stale ones. With only this change, both seeds pass at c64d2abd.

The rarest requirement, `LOST_DISKS_OF_MOST_VOTERS_HALT_LOADS`, was met by 33 of the 3,000.

### Fresh seeds after those fixes

Seed 6102840 failed at 5a36901e: a move stood still for minutes. After a `Chase` in vain the leader lets loads run for three times as long, with no bound, and its clock had stepped by 133 s during one.
A paused leader that kept the lead would so have held up that dictionary's moves, rescues too. The rest is now 15 s at most, and `ChaseTest` fails without that.
`FolderOutput.publish` also backs off by a multiple of its last try, with no bound. That was only read, and left: it delays the paused writer alone.

| Commit | Seeds | Failed |
|---|---|---|
| 5a36901e | 5,000 from 6100001 | 6102840, above |
| 5dfd97f3 | 2,500 from 6105001 | None |
| f98e6ac9 | 3,500 from 6107501 | 6108874: [an erased value stayed on a disk](bugs/erase-overlooks-an-unfinished-slab.md) |
| e1ad3699 | 1,000 from 6111001 | None |

The suite's own seed 3252 then failed, at 227ef628: `verify` said for ever that a sealed file of the catalog was being repaired. It had rotted on one voter, whose snapshot still named it.
The other two had taken later snapshots that did not, and had deleted theirs. In a quiet cluster the first voter had no reason to take another.
It now takes one whenever no voter has a file that it lacks. `SealedVersionsTest` fails without that.

### A flood that was rightly refused

`QuickRunTest` failed once at 141f4bc2, by the checker's mistake. A new dictionary had taken several small loads of mostly known strings, and held about 200. Two loads that would add 14,723 and 35,332 were then refused
as a wrong column, as the manual says. The checker took every invalid load for a refused spelling.

Giving the writers `--max-new` would have changed the workload, and hidden a guard that refuses too much. `Floods` excuses only that message, and only if the record shows over 10,000 unknown strings, tenfold growth,
under 1% known, and three mostly known loads before. A review found its first form (415a5d32) too lenient: it divided by rows, and did not count those loads.
Another found that the second (a1134216) took any version for the head, and overlooked strings that no confirmed load had brought. It now goes by the ledger.
A third found that it overlooked versions that only readers had seen, and dated the head from the first part's start. The head is now no older than any version that anyone had seen when the last part began.
The product counts a string once for each part that has it, and the checker once, so a load in parts that is right at a threshold could still raise a false alarm.
