# Limits on cores, memory and threads

None of these changes was made for speed, and none was timed.

## Cores and memory

The launcher sized the JVM by `nproc`, which obeys `OMP_NUM_THREADS` and ignores a container's quota. With that variable at 1, a budget of 256 MB ran on all
32 cores. In a container of 2 GiB on a host of 64 cores, `decode` did not start, because its young generation left no room for the cache of classes.

`bin/lib/limits.sh` now reads the control groups. Two other ways were reasoned about, and not built:

| | Why not |
|---|---|
| Ask a JVM what it would use | A second JVM's start in every command |
| Limit the threads in Java | The collector's threads, and the heap's layout, are fixed before that code runs |

## A writer that runs out of memory

About one such run in five never ended: a thread died without completing the future that another waited for. `-XX:+ExitOnOutOfMemoryError`, which nodes
use, has one status for every case, and a writer's must say whether the load may have committed. So a thread that dies of an error now ends the process
through `Exit`, with a line that was allocated beforehand. Ten runs of ten then ended, with status 1 and the cause.

## A limit on threads

No caller expects `Scheduler.execute` to throw, so two seconds at a limit on tasks left nodes running but of no use for good. Exiting at once would be safe, but
nothing restarts the nodes of `cluster start`. The scheduler now tries again for 10 s, and only then ends the process. Three nodes outlived a limit of 2 s, and
took the next load.

**Wrong guess.** The first test refused threads by overriding `Thread.start`, and failed, since Java 25's pool starts them another way. It now throws from the factory.
