# A balancer's 404 passed for a deletion

- **Found by:** An independent tester (a model).
- **Showed as:** `backup` after an erasure, and a restatement, exited with 0 and left the old files.
- **Cause:** `Bucket` took any 404 for an absent key or upload.
- **Fix:** Only `NoSuchKey` and `NoSuchUpload` mean absence. A 404 whose body is not an S3 error is sent again. A HEAD's has no body, so it
  counts only with a request id, and otherwise a GET decides. Confirming every HEAD would have doubled most requests for an absent name.
- **Test:** `S3TrapsTest.aBalancers404IsNotAbsence`.
- **Cost:** In a store that sends no `x-amz-request-id`, one more request for each absent key.
