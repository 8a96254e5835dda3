# An empty flag file stopped a load

- **Found by:** An independent tester (a model).
- **Showed as:** `READY` beside the data was refused as of an unknown format.
- **Cause:** Empty files with no ending were passed over only under `--format`.
- **Fix:** They always are, unless the name is like that of a partition, a number or a date. On MinIO such an object hides the folder of its name.
- **Test:** `OtherWritersTest.anEmptyFlagIsPassedOverUnlessItMayHideAFolder`.
- **Cost:** None.
