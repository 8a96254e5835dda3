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
[hourly-load.md](hourly-load.md) tells what changed afterwards.

## How a share is checked alone

Each id belongs to the share in which it first appears. A share adds a hash of (id, code) for each of its own rows, and takes
one away for each row anywhere in the hour that carries one of its ids, using the code that it kept. In the same way, its new
codes cancel against the range that the hour must fill. A wrong code leaves a residue, but for a chance of about 2^-64; the
residue doesn't say which row it was. Overlapping hours (`--rival 0`, `1`, ...) are checked in that order and tallied as one
hour, which must be the last.
