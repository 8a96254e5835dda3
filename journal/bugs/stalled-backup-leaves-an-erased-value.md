# Stalled backup leaves an erased value

**Found by:** an independent tester (a model).

**How it showed:** A backup to S3 stalls as it sends a part. A value is erased, and the next backup rewrites the prefix and exits with 0. The first run's request then arrives, and that run is cut off and killed. The erased value is in the backup again, in plain text, until some later run, which a dictionary with no more loads never gets.

**Cause:** Only the stalled run itself (BackupFolder.tidyAfter) or a later run deletes a late part, and its bytes are readable with no key that the rewrite could destroy.

**Fix:** Each block is encrypted under a random key that only its manifest has (`BlockKeys`). A run sends its manifest only after one listing has shown all of its parts and no later manifest, so any run that overtakes it after that deletes those parts.

**Test:** `KnownIssuesTest.staysFixed` runs [its script](../../verification/known-issues/cases/fixed/stalled-backup-leaves-an-erased-value.sh).

**Cost:** One pass of AES, and 34 bytes of manifest for each block. It needs format 5.
