# `--follow` fills the store while commits fail

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** The catalog answers reads and fails writes. The follower writes the pending files some 300 times an hour, and deletes none.
- **Cause:** `CommitTries` neither reuses nor deletes a failed try's files, even once the table shows that it did not land.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/follow-fills-the-store-while-commits-fail.sh), which is expected to fail.
