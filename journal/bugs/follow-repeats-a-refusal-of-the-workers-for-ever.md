# `--follow` repeats a refusal of the workers for ever

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** With `--on-workers` and a target outside the credential's `--root`, each round commits a version, is refused, and says "Trying again".
- **Cause:** A worker judges the path only when it writes, and its refusal is an `IOException`, which `Follower` takes for an outage.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/follow-repeats-a-refusal-of-the-workers-for-ever.sh), which is expected to fail.
