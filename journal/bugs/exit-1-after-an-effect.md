# A `create` that timed out exited with 1, and could take effect

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** With a slow disk, `create`, `alter` and `resume` each exited with 1, and took effect.
- **Cause:** The client ended every unanswered call to the catalog as `UNAVAILABLE`.
- **Fix:** They exit with 3 ([`alter` and `resume`](refused-resume-loses-versions.md)). Like `drain`, `create` first asks the leader for its status, so a cluster that can't be reached still gives 1.
- **Test:** `OperatorsChangesTest.soMayACreate`.
- **Cost:** One more request for each `create`.
