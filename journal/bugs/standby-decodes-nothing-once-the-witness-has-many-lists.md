# A standby decodes nothing once the witness has many lists

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** It says that it can't read the witness, while its `status` shows no problem.
- **Cause:** It is the second of [three that come from how the lists are read](lists-of-erasures-are-read-slowly.md).
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/standby-decodes-nothing-once-the-witness-has-many-lists.sh), which is expected to fail.
