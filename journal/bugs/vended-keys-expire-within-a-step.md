# Vended keys expire within a step

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A step that outlasts the keys that a REST catalog has vended fails on every try, with advice about `AWS_ACCESS_KEY_ID`, which is not in use.
- **Cause:** `S3Access` makes static keys of them, and passes over their end and the endpoint that renews them.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/vended-keys-expire-within-a-step.sh), which is expected to fail.
