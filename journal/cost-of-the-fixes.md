# What the fixes after the third release cost the hour

`bin/bench hourly --dictionary 100000000 --hours 3`, on a machine with 32 AMD EPYC cores that ran nothing else, in turns. Each figure is one run's median hour.

| | 80d4565d | 9b4af20 |
|---|---|---|
| Seconds | 5.17, 3.02, 3.29 | 3.51, 3.93, 3.43 |
| Core-seconds | 81.6, 65.4, 69.2 | 65.1, 64.4, 68.6 |
| Seconds writing the output | 0.49, 0.23, 0.26 | 0.57, 0.94, 0.51 |

| A later series | 80d4565d | 0ca9fbd3 |
|---|---|---|
| Seconds | 4.65, 3.20, 3.04 | 4.48, 3.30, 3.34 |
| Core-seconds | 97.3, 67.0, 67.8 | 82.7, 66.6, 69.0 |
| Seconds writing the output | 0.54, 0.23, 0.22 | 0.66, 0.33, 0.33 |

| A third series | 80d4565d | e196f911 |
|---|---|---|
| Seconds | 3.85, 3.14, 2.90 | 3.44, 3.38, 3.20 |
| Core-seconds | 76.4, 65.4, 60.9 | 68.0, 68.1, 66.0 |
| Seconds writing the output | 0.52, 0.26, 0.23 | 0.33, 0.32, 0.31 |

| The last series | 80d4565d | 044978f1 |
|---|---|---|
| Seconds | 5.47, 3.23, 2.98 | 5.22, 4.00, 4.33 |
| Core-seconds | 81.5, 68.9, 64.6 | 89.3, 76.1, 73.3 |
| Seconds writing the output | 0.55, 0.28, 0.23 | 1.11, 0.52, 1.07 |

| The last fixes alone | 1f2c15c7 | 044978f1 |
|---|---|---|
| Seconds | 5.75, 3.81, 3.37 | 5.50, 3.54, 4.29 |
| Core-seconds | 78.7, 66.3, 68.6 | 82.4, 75.5, 75.8 |
| Seconds reading the input | 0.95, 0.79, 0.82 | 1.07, 0.96, 1.02 |
| Seconds writing the output | 2.10, 0.83, 0.32 | 1.71, 0.30, 1.01 |

Two costs stand out of the noise. Outputs are flushed, which takes as long as the disk does that day. And the last fixes add about 7 core-seconds in the writer, and 0.2 s of reading.
Among them are more [checks on spellings](bugs/respellings-that-may-be-two-ids.md); they were not timed one by one. Small loads, which now take one more round and two syncs, and text files, were not timed.
In an earlier series 80d4565d took 3.08 s and 67 core-seconds, and the second release 2.92 s and 64 (six runs each).

## The witness, revisions and format 4

`bin/bench hourly --hours 3`, the standard hour on 300 million strings, on a quiet EPYC of family 25 with 32 cores. The commits ran in turns, and every code was checked.
Each cell is seconds; core-seconds.

| Run | First load | Hour 1 | Hour 2 | Hour 3 |
|---|---|---|---|---|
| c2d82069 | 40.3; 607 | 5.13; 77.4 | 3.93; 83.7 | 3.76; 74.4 |
| 0bb90038 | 34.0; 408 | 6.38; 75.4 | 3.78; 85.9 | 3.32; 70.2 |
| c2d82069 | 31.1; 421 | 3.77; 78.5 | 3.68; 77.6 | 3.36; 68.8 |
| 0bb90038 | 30.0; 382 | 4.34; 79.0 | 3.63; 77.9 | 3.37; 70.7 |
| c2d82069 | 32.5; 390 | 3.70; 74.4 | 3.68; 78.7 | 4.09; 76.1 |
| 0bb90038 | 21.5; 398 | 3.65; 72.7 | 3.32; 72.3 | 3.52; 69.9 |

The medians, 3.70 s before and 3.63 after, differ by less than the noise. Preparing the output fell from 0.45-0.55 s to 0.29-0.40.
Twice the commit of a first hour was slow, at 2.65 and 0.40 s, where all others took under 0.05. That was not traced. The witness's two syncs are a suspect, since
here they share a disk with the writing back of the first load.

## The fixes after 0.5.0

78d2137f, before them, and 6f121b29 ran in turns, on a virtual EPYC of family 25 with 32 cores and 128 GiB that ran nothing else. Every answer was checked. Each run was:

    bin/bench hourly --dictionary 100000000 --hours 5
    bin/bench small-loads --dictionary 10000000 --backfill 20000000 --loads 300 --load-arg=--max-new=20000000

Each cell is seconds; core-seconds.

| Run | First load | Hour 1 | Hour 2 | Hour 3 | Hour 4 | Hour 5 | Median hour |
|---|---|---|---|---|---|---|---|
| 78d2137f | 8.99; 249 | 5.16; 52.9 | 1.85; 45.6 | 1.71; 41.2 | 1.76; 42.5 | 1.55; 42.7 | 1.76; 42.7 |
| 6f121b29 | 5.20; 136 | 2.83; 41.6 | 1.37; 32.4 | 1.34; 32.4 | 1.35; 33.7 | 2.91; 35.0 | 1.37; 33.7 |
| 78d2137f | 5.10; 130 | 1.73; 43.5 | 1.48; 33.7 | 1.29; 30.5 | 1.34; 34.8 | 1.21; 32.8 | 1.34; 33.7 |
| 6f121b29 | 5.13; 123 | 1.62; 40.0 | 1.18; 27.3 | 1.28; 30.4 | 2.95; 30.0 | 1.17; 29.5 | 1.28; 30.0 |
| 78d2137f | 4.89; 123 | 1.80; 42.5 | 1.36; 32.8 | 1.27; 30.4 | 3.91; 32.8 | 1.37; 33.6 | 1.37; 32.8 |
| 6f121b29 | 4.94; 124 | 4.79; 41.5 | 4.27; 30.4 | 1.26; 30.5 | 1.25; 32.2 | 1.31; 32.7 | 1.31; 32.2 |

The median hour shows no cost: 1.37 s and 33.7 core-seconds before, and 1.31 and 32.2 after, which is within the noise. The host kept the cores waiting for 41 s in the first run, and 4 to 18 in the others.

More hours were slow, though. Two of 15 took over 2.5 s before, and five after, so the runs' mean hours were 2.40, 1.41 and 1.94 s before, and 1.96, 1.64 and 2.58 after.
In six of those seven the commit took 0.85 to 1.56 s, where all other hours' took under 0.12. That was not traced, and these runs are too few to tell whether the fixes make it more common.

With a witness, which these clusters have, each commit now waits for one more entry in the catalog's log. Loads of 1,000 rows don't show it. Their times are in milliseconds.

| Run | Alone: p50 | p99 | Worst | Beside the backfill: loads | p50 | Worst | The backfill: seconds; core-seconds |
|---|---|---|---|---|---|---|---|
| 78d2137f | 40.7 | 76.5 | 77.5 | 10 | 78.7 | 347 | 0.99; 29.5 |
| 6f121b29 | 40.4 | 72.7 | 82.9 | 12 | 63.1 | 274 | 1.02; 30.7 |
| 78d2137f | 36.0 | 69.5 | 76.8 | 12 | 57.2 | 289 | 0.96; 26.3 |
| 6f121b29 | 36.0 | 70.3 | 96.6 | 12 | 54.1 | 251 | 0.98; 27.5 |
| 78d2137f | 38.1 | 74.2 | 81.3 | 11 | 73.8 | 232 | 0.95; 26.7 |
| 6f121b29 | 38.7 | 74.4 | 92.7 | 11 | 67.9 | 282 | 1.10; 29.2 |

Alone, the median p50 is 38.1 ms before and 38.7 after, and the p99 74.2 and 72.7. The worst load was 5 to 20 ms slower in each pair. The backfill was too short for a p99 beside it.
The nodes shared one machine, so the extra entry crossed no network.

Rebuilds, drains, merges, backups and restores now read their copies back. They were not timed.

## At 40c2edec

`bin/bench hourly --dictionary 100000000 --hours 5` ran alternately with 78d2137f, three times each. The runs' median hours took 1.62, 1.29 and 1.42 s before (42.5, 31.2 and 34.3 core-seconds),
and 1.29, 1.36 and 1.61 s after (31.7, 33.7 and 36.3). No hour took over 2.1 s.

## At f9986baf, for 0.6.0

The same command ran in turns with 78d2137f, on a virtual EPYC with 32 cores that ran nothing else. Every answer was checked.

| | 78d2137f | f9986baf |
|---|---|---|
| Each run's median hour, in seconds | 1.57, 1.36, 1.44 | 1.48, 1.37, 1.62 |
| Its core-seconds | 41.3, 32.1, 33.4 | 35.1, 33.9, 32.0 |
| Each run's worst hour, in seconds | 3.20, 1.82, 4.10 | 2.89, 1.69, 3.42 |

The difference is within the noise. Two of 15 hours took over 2.5 s before, and three after.

## The fixes after 0.6.0

`bin/bench hourly --dictionary 100000000 --hours 5 --rest 0` ran alternately on f77c00bd and 7c755e98, three times each, on an idle 32-core EPYC. Every code was checked.

| | f77c00bd | 7c755e98 |
|---|---|---|
| Each run's median hour, s | 1.59, 1.35, 1.33 | 2.93, 1.49, 1.26 |
| Its core-seconds | 39.7, 34.2, 31.1 | 35.3, 32.4, 30.6 |
| Each run's worst hour, s | 4.28, 3.95, 3.06 | 4.45, 2.62, 3.17 |

No difference shows beyond the noise. In both builds some hours lost 1.5 to 2 s in the phase that writes the codes, and some about a second in the commit. That was not traced, and the run with a median of 2.93 s had three such hours.
What leases cost pinned reads was not measured.

## The earlier bugs' scripts, after the fixes of 0.6.0's wrong answers

All 424 scripts of bugs that earlier releases had fixed were run at 6ddedfff, on a busy machine. None showed its fault. 413 passed as written, and 11 could not take their steps:

| Scripts | Why | Then |
|---|---|---|
| 6 | They start nodes with `--witness none`. | Copies passed that use the default witness, and delete it before each start of a node. |
| 3 | They alter a dictionary of ids to bytes, which now takes `--exact`. | Copies with that option passed. |
| A large load beside small ones | Its staging must take 10 s to prove anything, and took 7.5 s, and 9.5 s with 55 million rows. | It passed with 90 million. |
| Erasures that fill the heap | An erasure past the limit ended with an unknown outcome and "no heap left", where the script wants a refusal. The node lived. | It passed on a second run, so the refusal can come late on a busy machine. |
