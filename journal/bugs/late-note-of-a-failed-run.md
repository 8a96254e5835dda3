# A failed run's late note stops a finished hour

- **Found by:** An independent tester (a model), with a proxy that sent a failed run's writes to MinIO again.
- **Shows as:** A run fails, and its retry exits with 0. Then one of the failed run's notes lands, and readers refuse the hour. No count is wrong.
- **Meanwhile:** Run the hour's command again.
- **Cause:** A run records only itself in `_permacode/done/`, and not the runs whose notes it ends.
- **Why it is open:** A run whose notes are ended may still be alive. It then writes fresh notes and may publish more files, and a record in `done/` would let readers in halfway through that.
  Only a run that has written its note of failure is known to have stopped. Recording those would leave out killed runs, and refused ones that took their notes back.
  A whole fix needs a living run to take a new name once it has been ended.
- **Test:** None. To see it, copy a failed run's first note out of `_permacode/open/`, and put it back after the retry.
