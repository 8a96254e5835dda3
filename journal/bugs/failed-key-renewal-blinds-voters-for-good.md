# A failed renewal of keys ended a voter's watch of the witness

- **Found by:** An independent tester (a model).
- **Showed as:** Long after a `credential_process` had failed for 20 s, a lone voter answered no read of any version since.
- **Cause:** `Requests.send` wrapped only the SDK's own exceptions. Any other ended the watch, which is started once.
- **Fix:** Every failure of a request is an `IOException`, and so is one in the middle of a local folder's listing.
- **Test:** `S3TrapsTest.keysThatCannotBeRenewedFailAsTheStoreWould`.
- **Cost:** None.
