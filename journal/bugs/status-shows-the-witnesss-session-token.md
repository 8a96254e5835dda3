# `status` showed the witness's session token

- **Found by:** an independent tester (a model)
- **How it showed:** With a line break in a node's `AWS_SESSION_TOKEN`, the whole token went into its log, and to any reader of `status`.
- **Cause:** Java's HTTP client quotes a header that it refuses. Only Iceberg's messages passed a `SecretFilter`.
- **Fix:** Every failure of a request to S3 passes that filter too, with the token and the `Authorization` header of that very request. Its cause, which a stack trace would print, keeps only the store's code. The message names the setting.
- **Test:** `S3TrapsTest.noFailureQuotesTheKeys`, for a broken token, a broken key's id, and a store that quotes the token. It failed without the fix.
- **Cost:** None that shows.
