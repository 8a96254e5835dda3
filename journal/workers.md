# Workers

**Problem.** Every command started a cold JVM, and on many machines the user had to start one on each, and restart any that died.

Figures are from four cores of a crowded machine, shared with three nodes, with the variants in turns. An hour here is a twentieth of the standard one.

## The local worker

| Seconds: median (worst); core-seconds | 1,000 rows, 11 runs | An hour, 4 runs |
|---|---|---|
| `--local` | 0.66 (2.31); 1.02 | 2.12 (3.34); 5.9 |
| In the worker | 0.28 (1.31); 0.28 | 0.94 (1.63); 2.0 |
| Declined by the worker | 0.85 (1.05); 1.29 | |
| `--local` without the short run's flags | 0.85 (0.94); 1.75 | |
| `--local` without `Preload` | 0.69 (0.73); 0.94 | |
| `--local` without `Rehearsal` | | 2.28 (2.67); 5.0 |

The worst runs of the first two rows are their first. This run's codes were not checked. An earlier run of the same hours checked every row, at a load
average of 300: 5.7 core-seconds against 2.0.

- **One command at a time.** It then has the umask and the memory to itself, and the parts of a load can't wait for each other's turn. Others do their own work.
- **What a worker can't take on, it compares** through /proc (`Circumstances`), and declines.
- **It asks the front for signals before each commit,** so a killed or paused command commits nothing.
- **The front's JVM** took 0.184 core-seconds: 0.150 with the selector provider named, 0.130 with a cache, and 0.075 with both. A bare JVM takes 0.038. A whole
  trivial command takes 0.096 s (worst 0.124). A checkout adds its checksum of the sources.
- **Collectors.** G1 and the parallel one were level (1.29 s against 1.34, 3 hours each). In a toy program the parallel one gave back at most two thirds of its heap, so
  an idle worker restarts in place when memory is short.

## `--on-workers`

The command runs the same task, and only its `Coder` is remote. The unit is a batch of whole files, with one contribution for each dictionary. Every request can be served
by a worker that has never seen the batch, so lost and slow workers need one mechanism. Messages are JSON, since they carry the pipeline's records as they are.

With four workers on those same four cores, and every row of the hours checked: 2.25 s (worst 4.04) against 1.39 (2.32) in the local worker, 5 hours each. Single runs: a worker killed
in mid-load, 1.7 s; one paused, 2.4 s; 2,000 small files, 2.5 s; 20,000, 12.4 s.

## Next

1. Split a large file by sections. Text is checked across sections, and one output has one writer, so that needs encoded pieces to travel.
2. Measure on many machines. Nothing has run on more than one.
3. `import` and `bitmap` on workers; roots granted to limited credentials; `--dry-run` with `--own-files`.
4. Have workers take a rerun's fingerprints, and flush many drafts at once.
5. Keep the local worker's connections, and warm it at its start.
6. Measure `Rehearsal` and `Preload` on many cores. On four they gain nothing beyond the noise.
