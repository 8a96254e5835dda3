# The Spark connector

## The problem

A load's parts all wait for the commit, and keep their pieces in case a node dies. Spark has more partitions than task slots, so its
tasks can't wait. It also runs a partition several times, not always with the same rows, and a stray string is permanent.

## Who commits, and who sends again

| Option | Why not |
|---|---|
| A barrier stage of one part for each slot | Needs every slot at once, and one failure restarts all. Not built. |
| A part for each partition, left to a background thread | The leader would choose each part's run, and Spark its own winner. They can differ, so the version could hold a speculative task's strings and lack the winner's. Not built. |
| A part for each executor | Which partitions a part has changes from run to run. Two runs of one id could be mixed into a version that lacks some partition. Not built. |
| **One part, the driver's, that names the runs of a crew** | Chosen. |

The protocol gained one field: a writer's report lists further runs. The leader still fixes one whole list, and a shard still needs every
piece of every run on it, so R5 stands as it was. Executors never talk to the leader. The driver is an ordinary `Load` with no rows of its
own, so outcomes and withdrawal are the same code. When the routing changes, it runs a short job that has executors send what is astray.
An executor that no longer has its pieces is replaced by reading its partitions again. A quarter of the simulator's writers now have a
crew that loses contributions and delivers stray ones.

Tasks on one executor share a contribution, which deduplicates across them. The price is that a failed attempt's strings can't be taken
out. So a pool records who entered it, and sends its last pieces only if those are exactly the attempts that Spark accepted. With that
comparison weakened, the test of a task that fails after its last row commits the stray strings, and fails.

## Getting the codes onto the rows

The standard hour at full size, on 32 EPYC cores with Spark 4.3.0 in local mode, every code checked. These were single hours of one
application, so differences under half a second mean little.

| Design | Wall | Core-seconds, nodes included |
|---|---|---|
| Each task sends by itself, then the frame is encoded by string. Still the way of retried tasks | 16.2 s | 453 |
| Pools, then encode by string (the sum of two steps that were timed apart) | 9.7-11.6 s | |
| Pools keep the codes, and the frame is read a second time, with a SHA-256 of each 2,048 values to prove it the same (3d3bdf5) | 4.6, 5.1, 6.2 s | 108-142 |
| Reading the input and writing the output, with no dictionary at all | 1.6-1.8 s | 33-42 |

Encoding by string costs the nodes 120 to 170 core-seconds, because a window of 65,536 rows is deduplicated only against itself.

In the profile of the two-read design, Parquet reading was 15% of the Java samples, without Snappy's native time, and SHA-256 6%. The
client was about 15%, and most of the rest was Spark's Parquet writer. So the second read was the only large part that could go.

The design that stayed (ce4d97d) packs rows into 255 KB arrays, and lets Spark cache those. A random number in each array tells one reading
of a partition from another, so no digest is needed. Spark's own cost fell from about 1.0 to 0.73 microseconds a row on the Xeon (scales
0.15 and 0.2, on a busy machine). It is safer too: a source that changes is read once, and one that fails or straggles does so before its task enters
the pool. The cost is the cache, which holds every column; `loadValues` is for backfills that need none.

At a fifth of the size, on a busy machine, it took 1.16 s against plain Spark's 5.6 s. At full size on the idle Xeon, after a first hour of
6.33 s to warm up, it took 3.37, 4.21 and 3.15 s against 17.6, 18.8 and 19.1.

## Staying in the plan

The first release took a frame's RDD, and made a new frame from another RDD. Six faults were reported against it: SQL settings that did not
reach its jobs, a table deleted by a write that plain Spark refuses, stale rows on a second load, a wrong `input_file_name()` on a quarter of
the rows, observations that never came, and an `encode` that ran shuffles when it was called. All have one cause: Spark could no longer see
what the frame was made from. `PlanChecks` now puts each use to a plain frame with a literal map, to `encode` and to `load`, and compares.

| Option | Why not |
|---|---|
| Patch each: copy the settings into local properties, look for the table, and so on | The seventh would be found by a user. |
| `Dataset.mapPartitions` | Public, but it gives every column a new identity, so `frame["n"]` no longer resolves. Strings go through `java.lang.String`, which changes bytes that are not UTF-8. No filter passes it. Not built. |
| A bare expression, taken out into a batching operator at the end, as Python's UDFs are | The optimizer copies it into filters, joins and aggregates first. Spark needs three rules to undo that, which we would write again. Not built. |
| A logical node of our own | The optimizer moves no filter past a node that it doesn't know, and a rule of ours would run after the filters have gone to Iceberg or Delta. Not built for lookups. |
| A `Generator` of our own | Its `eval` returns `TraversableOnce` in Scala 2.12 and `IterableOnce` in 2.13, and one Java class can't declare both. |
| **Our expression inside Spark's own `stack(1, ...)`, and a strategy that plans that `Generate` as our operator** | Chosen. |

Every rule already knows `Generate`: filters and choices of columns pass it, self-joins renew its output, and nothing copies it. SQL functions
need only a rule that wraps a call in the same way. The price is that an unused lookup still runs.

A loaded frame is the opposite case. Its codes are kept in the order of its cached rows, so nothing may move beneath it, and there a node that the
optimizer doesn't know is just right. `Stashed` wraps the whole frame that `encode` would give, so Spark sees the source. It is planned as a scan
of the cache, or as its child once the cache is freed or the frame has gained a hidden column.

The strategy goes into the session's `extensions`, after the fact. The planner asks those anew for each plan, and `newSession` and a stream's
clone share them, so a global view works in another session. `experimental.extraStrategies` is for one session only.

## A shuffle that deals differently

A load committed 150,000 of 200,000 values. An executor had died after its tasks had ended, so a second job read its partitions again. Spark ran
the shuffle again for that, and the rows fell into other partitions. Spark guards against this within one job, and only for shuffles that it
knows to be indeterminate. A key from `rand()` or a UDF is not one of those in 3.5. Spark 4.3 notices it by checksums, and fails the job.

| Option | Why not |
|---|---|
| Ask the RDD's `outputDeterministicLevel` | Blind to the shuffles that Spark is blind to. |
| Always read everything again | One busy executor of 250 would repeat the whole input, and with more it might never end. |
| **Each partition reports the sum of its values' hashes. One that is read again must match, or all are read anew** | Chosen. It ignores order, since a shuffle's fetches come in any. |

The first job can mix two dealings too, when Spark retries its stage, and there is no earlier sum to compare with. So a retried stage makes a new
pass, and two passes that agree are accepted. That also covers a block that a losing task left in the cache. The loaded frame checks the same
sums when it has to read a partition again.

Spark 4.3's own abort starts a new pass too. At first it failed the load, and the test of a busy executor was changed to accept that. The test of
an idle executor then met the same abort on a loaded machine, so the connector was mended, and both tests demand success.

At first a new pass used the same plan. That is wrong behind two shuffles: what survives of the second holds the first one's old dealing, and
what is made again holds the new. So a new pass plans the query anew. It can't renew a cached frame or an RDD beneath the plan, so its total must
also equal the last pass's, or the load fails. A source that really changes then fails too, which seemed better than a guess.

The test in which an executor kills itself first passed with the guards taken out: `destroyForcibly` refuses the current process, so the task only failed.

## What staying in the plan costs

`bin/bench spark --scale 0.08 --dictionary 10000000 --no-plain --warm-up 3 --hours 4`, 6.6 million rows an hour, every code checked. The machine was
four to six times oversubscribed, so wall times mean nothing, and the builds ran side by side to meet the same noise. These are the median
core-seconds of each of three runs, nodes included.

| | `load` and write | `encode` and write |
|---|---|---|
| The first release | 6.98, 6.81, 7.70 | 9.72, 10.0, 11.4 |
| In the plan, with the checks on values (4e3d14b) | 7.63, 7.49, 8.67 | 9.39, 9.82, 10.8 |
| The same, `exact` | 7.18, 7.74, 8.35 | 9.40, 9.60, 10.9 |

So the load costs about a tenth more at this size, and not for the checks, which was the first guess. Of 11,000 samples in a profile, 340 more went
to copying each row on its way out, 120 to the sums of hashes, 60 to generating projections and 50 to the checks. An operator must give whole
rows, where Spark's scan of an RDD read only the columns that were used. So a choice of columns above a loaded frame now goes into its scan. One
further pair of runs, on a still busier machine, gave 9.16 against 8.72, which is too little to show the gain. The full hour has not been timed again.

## Marks

Spark gives a union the metadata of its first part, and a folder the schema of one file. So the connector walks the plan back from the column:
the logical plan at the call, for an early error, and the physical one when it runs, since only that knows which files are left after pruning.
Checking each row's file in the decoding task would have cost no job, but is blind behind any shuffle, and a count by code has one.

## Plain Spark

The dictionary is a bucketed table, scanned once by an outer hash join that gives both the old codes and the new ids. One hour of each
variant, at full size:

| Variant | Wall |
|---|---|
| The shuffled hour cached, adaptive execution off. Kept | 20.6 s |
| Shuffled twice, adaptive execution on | 21.4 s |
| Shuffled twice, adaptive execution off | 23.0 s |
| The same, with the ids checkpointed instead of cached | 23.6 s |

## Traps

- Kryo can't write records, and Spark uses it for task results if the user has chosen it. Results travel as bytes.
- `Seq` is another type in Scala 2.13. An override that returns it declares the immutable one, and javac's bridge serves 2.12. One that takes it
  is written twice, and the second must return the erased type, or Spark 4 throws `AbstractMethodError`. Calls go by reflection, in `Catalyst`.
- A sort's generated code takes its whole plan to the executors, so plan nodes must be `Serializable`. Only a merge join showed it.
- Spark 4 completes an observation when any execution of its plan ends, with zeros if no row was read. So nothing may run before a load's first job.
- In Spark 3.5 the thread that feeds Python shares the task's current file. Setting it for the rows that go on would change the name that the source gives.
- Spark never speculates on the same host, so `local-cluster` can't test it. The tests start two workers on two loopback addresses.
- Soft references looked right for forgotten pools, but the cleaner that closes a pool would keep its memory alive. They are counted and timed out instead.
- `byteStringAsMb` read the tests' `512k` as 0, which meant the default, so the first fault tests sent nothing early. Sizes are now bytes.

## How a load runs, and fails

1. A job reads the frame into Spark's cache, in memory or on disk. The tasks on one executor put their strings in one *pool*, and end.
   There can be any number of them.
2. One short task on each executor sends its pool to the shards, and the driver commits. Another fetches the codes.
3. The returned frame joins the cached rows with the codes that their executor kept. Rows that have moved, or had to be read again, are
   looked up by string, as `encode` does.

| If | Then |
|---|---|
| A task fails, or loses to a speculative one | None of its strings is committed. If it had entered the pool, that is thrown away, and its partitions are read again. |
| An executor dies, or is too busy for the short task | Its partitions are read again: up to 16 are each sent by themselves, and more go into new pools. |
| A partition that is read again has other rows than it had, as it can behind a shuffle that is not deterministic; or Spark retried the stage | The whole query is run anew, shuffles included. If that gives other values in all than the first run did, or after eight jobs, the load fails and commits nothing. |
| A node dies | Executors send what it held to another replica, without reading again. |
| The job fails | Nothing is committed. |
| The driver dies, or the kind is `OUTCOME_UNKNOWN` | Run it again with the same id. |
| Cached rows are lost after the commit | They are read again. If they differ in any column from those that were loaded, the job fails, and never doubles or drops rows. |

Kept codes serve one use of the frame. They go after 15 idle minutes, or when three more loads have begun; a pool that is still being filled then sends its strings early. `rowsLookedUp()`, and an
accumulator in Spark's UI, count the rows that went without them.

A query of `loaded.frame` may name a column that is not cached, such as `_metadata`. The input is then read twice more (`PermacodeReadAgain` in `explain`), and must have the rows that were loaded.
