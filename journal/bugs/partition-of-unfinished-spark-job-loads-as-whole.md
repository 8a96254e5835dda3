# A partition of a killed Spark job was loaded as whole

- **Found by:** An independent tester (a model).
- **Showed as:** `load events/hour=7`, and a glob, took 500 users of 1,000.
- **Cause:** Spark stages in the table's folder, and staging was looked for only below the PATH.
- **Fix:** `Staging` looks above, through folders named `KEY=VALUE`, and beside a glob's files. It refuses if a staged file is of that
  partition or has the job id of one of its files, or if there is a `_temporary` and no `_SUCCESS` that is as new as the files. Refusing any
  staging above would have let each hour's job stop the load of the hour before.
- **Test:** `OtherWritersTest.aPartitionOfAJobThatIsUnfinishedAboveIsRefused`, and `OnePictureTest.anHourThatIsAllInStagingIsNotEmpty`.
- **Cost:** Up to three listings of each such folder, and a walk of what is staged. In S3 no times are compared, so an append that has an old
  `_SUCCESS` and nothing staged at that moment is not seen.
