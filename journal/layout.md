# The folders

Twenty-five folders put the product, its test rigs and its packaging side by side, and the way from files to codes lived in `cli`, where a
resident worker could not call it. There are now thirteen, named for the architecture's parts.

| Choice | Why |
|---|---|
| A folder holds several Maven modules, and is not one module with packages | The build enforces the one-way dependencies, keeps Java 17 apart from 25, and keeps Arrow and Bouncy Castle off other commands' class paths. |
| The messages moved to `protocol`, and kept the package `dev.permacode.core.protocol` | Programs import `Version` and `ClusterStatus` from it. `ClusterStatus` is a case of the sealed `Reply`, which must share its package. A better name would have broken them for no gain. |
| `Credential` stayed in `core` | The same. |
| The client's `load`, `read` and `routing` are packages | Its documented classes stay in `dev.permacode.client`. The price is that some internal classes are public. |

The move was one commit with no change of behaviour, before other work began, so that git could follow every file. It broke the benchmark's
tests, which found the checkout as `..`.

## What being right cost the hour

The new log, records, checks and outputs were timed together against 0.1.0, in turns on an idle 32-core machine, with
`bin/bench hourly --dictionary 100000000 --hours 5`. Each figure is one run's median.

| | Wall, s | Core-seconds |
|---|---|---|
| 0.1.0 | 4.72, 2.56, 4.38 | 65.3, 54.9, 55.7 |
| bde27b1 | 2.83, 2.76, 2.98 | 60.4, 59.3, 63.8 |

Two of the old runs had hours that took twice as long for no more CPU. The cause was not traced, and we claim no gain from it. Against the
undisturbed run the hour is about a tenth slower. [values.md](values.md) has the checks' share.
