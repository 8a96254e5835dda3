# Overlapping uploads on AWS

- **Found by:** reading
- **How it showed:** It never did. Of two multipart uploads to one key, AWS is reported to keep the one that began later. So the later of two overlapping runs of `bitmap` or `export` might lose its file, and it was thought to notice only if the sizes differ.
- **Cause:** That note was stale. A run reads back each file whose name was taken, and compares its checksum.
- **Fix:** None was needed. The run fails with "Run this again", and the next one has its file. Until then other programs read the earlier run's file, as after any failed run.
- **Test:** `RivalUploadsTest` gives the store in memory that rule, and overlaps two runs at every step. It was not run on AWS.
- **Cost:** None.
