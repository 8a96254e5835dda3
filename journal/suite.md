# A quick suite

**Problem.** `bin/test` took 24 minutes on 32 cores. The models ran first, each module waited for the tests and linters of all that it depends on, and most modules
tested on one thread.

The figures are single runs on a virtual machine whose host took about half of its processor time, and which had other work. Core-seconds were then about 1.3 to 1.5 times
those of a quiet day (the models: 431 against 295). **No whole run was timed to its end**, so the goal of 12 minutes is not yet shown.

## The runner

| Option | Verdict |
|---|---|
| `forkCount`, inside one Maven build | Not built. A module would still wait for others' tests. |
| One Maven for each batch | Not built. It needs the modules installed in a repository. |
| Build once, then JUnit's own launcher for each batch | Chosen. It reads Surefire's settings from the effective POM and refuses any that it doesn't know, so both ways of running agree. |

Simulated work and linters run at `nice` 10 beside the tests on real clocks, not on cores of their own, so they use what those leave. At 19, other work starved them:
scripted tests got 15 to 25% of a core.

Two mistakes showed in the first run:

- Spark's tests asked for all 32 cores, and waited 16 minutes for the last other job, with the command's tests behind them. No job now asks for over half.
- A parallel stream that starts in JUnit's fork-join pool stays in it. The 4,000 seeds ran on one thread. Before, they had shared 16 with the plants.
  JUnit's other executor leaves them the common pool.

## A host that steals time

With half of the time stolen, Spark's drivers got 0.1 to 0.6 of a core each, and ran into their limit of ten minutes. Work at `nice` 10 was using nearly as much as all the rest: the host
shares its time among busy virtual cores, and can't see priorities. With that work stopped, the same drivers got 0.35 to 0.8. No test's limit was raised. The runner reads the
stolen share from `/proc/stat`, plans for the cores that are left, and there runs the background last. It also keeps the rest to that many cores:
the host gave 10.5 cores' time to 32 busy ones and 9.5 to 14, and a short command cost 1.8 to 3.8 core-seconds on 32, and 1.6 to 1.8 on 16 (four runs each).

## Maven's JVM

| Core-seconds | Both compilers | The quick one alone, serial collector |
|---|---|---|
| A build with nothing to do | 48 | 19 |
| A clean build, no linters | 106 | 49 |
| A clean build with linters | 505 | 395 |

The last took longer by the clock, 245 s against 202 on four cores. The parallel collector was chosen for that reason, and not measured by itself.

## Seeds and plants

The first 30 seeds cost 87 core-seconds with the quick compiler alone, and 135 with both and a profiler. Seeds 39 to 68 still cost 1.6 each. So short forks keep the quick compiler,
and the simulator's tests share one JVM: in seven cold ones most of the scripted tests cost 890 core-seconds. The profile is flat. The codec's reflection is about 30%,
calls through interfaces 10%, and filling in stack traces 4%.

Most plants fall within 20 seeds. In one run three needed 79 to 115, and two had not fallen after about 500 core-seconds each. Each now tries its last seed first, and
then searches the same range as before. 28 of 28 such seeds held across a new stored format. After a later change to the nodes almost none did, and the searches
ended by seed 44, apart from one that met a seed which failed without any plant. That is why `--record` keeps nothing from a run that fails.

Two new plants, a rescue that doesn't wait for its copy and a latest version that the witness lacks, had not fallen to the storms after about ten minutes of a slow core each.
Scripted tests catch both at once, and now do. Whether the storms reach them is not known.

Redefining classes in one warm JVM was considered and dropped: a warm seed was not even twice as cheap as a cold one, and an edit that adds a lambda or a field can't be loaded so.

## What the rest costs

| Core-seconds, without detached nodes | |
|---|---|
| The launcher's build and training | 170 to 187 |
| The same with no training, after a small change | 27 |
| The quick run of real faults | 582 |
| The release | 214 |
| `server/node` | about 690 |
| `pipeline/files`, `pipeline/formats` | 368, 233 |

## `--changed`

Linting whole modules would not fit, since a change in `core` relints all. Error Prone's excluded paths confine it to the changed sources and their users. Its patterns have
no lookahead, so every other class is listed. Tests are chosen by nearness within a budget of recorded seconds, not by a deadline, so that one change always runs the same tests.
Fifty seeds cost 166 core-seconds, so it runs 25.

On four crowded cores, a change to the simulator's tests took 2:27 and 352 core-seconds. One in `pipeline/files` was stopped after ten minutes: a new class, with no
recorded time, was guessed at 20 s and had used 300 core-seconds. The budget is only as good as the record.

A change to one class of the leader took 1:38 on four cores. One that also changed `BenchTest` took 8:17, of which all else needed 2:11: a changed test always runs, and that one runs its benchmarks in turn.

## A cheaper seed

The suite had grown to 16 minutes and 26,000 core-seconds, over half of them the seeds'. Shares are of a warm JVM's samples, with seeds 1 to 160 on four cores. Every step kept the fingerprint of those runs, so no event or byte changed.

| Cost | Share before | Change |
|---|---|---|
| The codec, which measured a value again for each level above it, through lists made for the purpose | 17%; then about 12 | One pass lists the fields with their sizes (`FieldList`). The product gains too |
| Walking a fiber's stack to see if it holds a monitor | 8% | The fiber tries to yield, which with the JVM's old locks fails in a monitor. So every wait is now checked, and not one in 256 |
| `DurableOnAMajority`, which opened every disk afresh after each deletion | 11% | It keeps what it found of a disk until the files or the version change, and stops at a majority |
| Copying and hashing each file of a disk's image | 2% | Both wait until they are needed |

| Core-seconds for those 160 seeds, from a cold start; single runs | |
|---|---|
| Before | 403, 412 |
| With those four | 318, 337 |
| And less inlining | 248; 279 on later code |
| That later code in a heap of 700 MB, which is 8 GB's share for four threads of 48 | 292. Pauses went from 3.5% to 7.6%, so the heap now follows the machine |

The old locks are deprecated. `Fiber` refuses to start without them, and on a Java that lacks them the walk must come back (fa284aab has it). They also rule out compact object headers. `Continuation.isPinned` would have been simpler, but always answers true.

What is left is flat. A fifth is the cold starts of `AllIsWell`, and up to a sixth the comparisons of strings in seeds whose hash is cut short. Both are the point of those checks.

**Spark's** drivers ran with both compilers. With the quick one alone, one driver's checks cost 70 core-seconds in place of 101, in the same time by the clock.

**Plants.** A fork costs 4 to 15 core-seconds for its first seed, and about 2 for each further one. For 20 seeds the quick compiler still won, 42 core-seconds against 56 and 60 for two settings of the other.
So the search is the cost, and fresh recorded seeds the cure. The run without the plant now uses the test's own JVM, once for each seed.
