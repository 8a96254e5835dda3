# An outage of the store within a large manifest ended `--follow`

- **Found by:** An independent tester (a model), on real processes.
- **Showed as:** The store went away while a manifest or an Avro file was half read. The follower ended with a Java trace, or as if refused.
- **Cause:** Avro wrapped the failure in an exception of its own, which `Follower` didn't know for an outage.
- **Fix:** It went with 280563da, which tells a damaged file from a failed read. The tester's script passes there in both forms.
- **Test:** `KnownIssuesTest.staysFixed` runs [its script](../../verification/known-issues/cases/fixed/store-outage-in-a-large-manifest-ends-follow.sh), for a manifest.
