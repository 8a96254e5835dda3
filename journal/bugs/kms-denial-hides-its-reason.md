# A denial did not say which right was missing

- **Found by:** An independent tester (a model).
- **Showed as:** In a bucket with a KMS key a load committed, and then said only "permission denied".
- **Cause:** The store's words were dropped.
- **Fix:** They are kept unless they are just "Access Denied", and docs/s3.md lists the rights.
- **Test:** `S3TrapsTest.aDenialKeepsTheStoresReason`. AWS itself was not run.
- **Cost:** None.
