# Stalled backup leaves an erased value

**Found by:** an independent tester (a model).

**How it showed:** A backup to S3 stalls as it sends a part. A value is erased, and the next backup rewrites the prefix and exits with 0. The first run's request then arrives, and that run is cut off and killed. The erased value is in the backup again, in plain text, until some later run, which a dictionary with no more loads never gets.

**Cause,** from reading the code: Only the stalled run itself (BackupFolder.tidyAfter) or a later run deletes a late part, and its bytes are readable with no key that the rewrite could destroy.

**Fix:** None yet. To try: encrypt each block under a key that only the manifest has, which a run that was overtaken never writes.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/stalled-backup-leaves-an-erased-value.sh), and expects the fault.
