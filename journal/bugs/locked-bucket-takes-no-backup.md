# A bucket with Object Lock refused every write

- **Found by:** An independent tester (a model).
- **Showed as:** No backup or output could be written, behind a proxy that follows AWS's documented rule.
- **Cause:** Writes had no digest.
- **Fix:** Each object and part is sent with `Content-MD5`, which older stores take too.
- **Test:** `S3TrapsTest.everyWriteHasTheDigestThatObjectLockAsksFor`. AWS itself was not run.
- **Cost:** One MD5 of every byte that goes to S3.
