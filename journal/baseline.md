# The baseline

Commit `d92ba93457db066a3c1667eb40d8d6478b06b18b`, tagged `baseline`, is the first that ran the whole protocol through the command
line. Later versions are measured against it.

    bin/bench hourly --hours 3

3 nodes with 3 replicas and the writer, on one virtual machine with 32 Intel Xeon cores (Emerald Rapids) and 128 GB. Every row was
checked. Other work was running, which `others` shows; the third hour is not to be trusted.

| | Wall | Core-seconds (writer + nodes) | Others | Peak memory (writer, nodes) | Read | Join and stage | Commit | Codes | Write |
|---|---|---|---|---|---|---|---|---|---|
| First load, 300 million | 39.3 s | 671 (211 + 460) | 231 | 28.2, 21.9 GB | 14.1 | 0.6 | 23.9 | | |
| Hour 1 | 3.48 s | 79.5 (61.5 + 18.0) | 8 | 11.8, 17.9 GB | 1.12 | 1.48 | 0.02 | 0.19 | 0.23 |
| Hour 2 | 3.21 s | 72.8 (55.1 + 17.7) | 8 | 11.9, 14.1 GB | 1.00 | 1.39 | 0.04 | 0.17 | 0.20 |
| Hour 3 | 5.21 s | 83.4 (63.1 + 20.3) | 67 | 11.6, 12.2 GB | 2.00 | 1.99 | 0.09 | 0.18 | 0.37 |

A UUID took 21.8 bytes on each replica, index included.

The reasons for the design are in [protocol.md](protocol.md), [storage.md](storage.md) and [packing.md](packing.md).
[hourly-load.md](hourly-load.md) tells what changed afterwards, and [0.7.0 ran in turns with it](release-check.md#the-frozen-code-against-the-baseline).

## How a share is checked alone

Each id belongs to the share in which it first appears. A share adds a hash of (id, code) for each of its own rows, and takes
one away for each row anywhere in the hour that carries one of its ids, using the code that it kept. In the same way, its new
codes cancel against the range that the hour must fill. A wrong code leaves a residue, but for a chance of about 2^-64; the
residue doesn't say which row it was. Overlapping hours (`--rival 0`, `1`, ...) are checked in that order and tallied as one
hour, which must be the last.

## The first release's other figures

On 32 cores. Unless named, the machine is an EPYC of family 26. The old EPYC is of family 25, and the Xeon an Emerald Rapids.

| Work | `bin/bench` | Measured | Goal | Met |
|---|---|---|---|---|
| Worst of 20 hours | `hourly --scale 0.5 --hours 20` | 1.67 s against a median of 1.38 s: 1.21 times. On the Xeon, whose disk slows after a merge, 1.57 times | 1.5 times | yes; not on the Xeon |
| A node killed, frozen or ten times slower | `faults --at 0.5 --hours 2` | Against a healthy hour of 2.39 s, at most 0.31 s more when killed, 1.37 s when frozen and 0.60 s when slow; the leader or another | 3 s more | yes |
| First load of 300 million, 8 GB writer | `hourly --duckdb --build-memory 8g` | 18.7 s, and 6.1 GB in the writer. DuckDB: 24.8 s. Three replicas are 19.6 GB for the one disk, so the Xeon takes 29 s against DuckDB's 14.6 | DuckDB's time | yes; not on the Xeon |
| The same with mixed ids, and the default memory | `hourly --duckdb --workload mixed` | 25.4 s. DuckDB: 15.6 s | | |
| 300 million strings against 30 million | `hourly`, and with `--dictionary 30000000` | 2.48 s against 2.00 s: 1.24 times. Each is the median of three hours on nodes that had just started | 1.3 times | yes |
| One id on half of the rows † | `hourly --workload hot-id --scale 0.2` | 0.95 times ordinary ids | 1.5 times | yes |
| One prefix on all; equal `hashCode` † | `--workload prefix`, `equal-hashcode`, `--scale 0.1` | 0.63 and 1.06 times. Shards are within 1% of even | 1.5 times; 5% | yes |
| Eight overlapping hours | `overlap --load-arg=--memory=8g` | 16.0 s at once, the first done after 7.3 s; 22.1 s in a row | No longer than in a row | yes |
| A 1,000-row load, alone | `small-loads --load-arg=--memory=8g` | p50 13 ms, p99 39 ms. On the old EPYC, p99 52 and 55 ms | p99 50 ms | yes; not on the old EPYC |
| The same, beside a backfill of 200 million | the same | p50 35 ms, p99 1.14 s. On the old EPYC, the worst took 0.91 and 0.86 s | 1 s | no |
| After 20,000 small versions † | `history --scale 0.3` | Hours of 1.31 to 1.73 s, against 1.69 to 1.79 s before, on a busier machine. A restart takes 1.6 s | 1.2 times; 5 s | yes |
| Files ten times the memory, from cold | `cold --hours 2` | 5.7 and 6.0 s with 27.8 GB of files in 2.78 GB: 2.9 times the standard hour. No node ran out | 5 times | yes |
| Disk, index included | `hourly` | 18.0 bytes a UUID a replica when fresh, and 19.0 after nine hours | 28 | yes |
| Memory that must stay † | `memory` | 0.02 bytes of live heap a string after a restart, and 0.34 just after an hour. The index wants 1.8 to 4.5 more in the cache | 2 bytes | yes |
| Pinned reads, 600 clients | `reads --seconds 4` | Encode 9.4, 22.5 and 22.1 million keys/s; decode 26.5, 41.0 and 43.6. On the old EPYC, 11.3 to 11.9 and 18.9 to 19.5 | 20 million | in two runs of three; not on the old EPYC |
| 2,000 reads a second during loads | the same | p50 1.9 ms; p99 137, 30 and 36 ms. On the old EPYC, p99 37 to 45 ms | p99 20 ms | no |
| 10 million scattered codes to a file | `decode` | 1.39 s, worst 1.61 s | 3 s | yes |

Rows without a range are single runs. The first loads are from commit 8b7bf7b, and the other rows from 2c8a607 or earlier.
† marks figures from commit fc45872 or earlier: skew on the old EPYC, and the others on the Xeon. The
Xeon's other figures, and the old EPYC's for small loads, are from commit 116536d or earlier.
