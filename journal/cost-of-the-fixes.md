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

| The last series | 80d4565d | e196f911 |
|---|---|---|
| Seconds | 3.85, 3.14, 2.90 | 3.44, 3.38, 3.20 |
| Core-seconds | 76.4, 65.4, 60.9 | 68.0, 68.1, 66.0 |
| Seconds writing the output | 0.52, 0.26, 0.23 | 0.33, 0.32, 0.31 |

Only the flushing of outputs stands out of the noise. Small loads, which now take one more round and two syncs, and text files, were not timed.
In an earlier series 80d4565d took 3.08 s and 67 core-seconds, and the second release 2.92 s and 64 (six runs each).
