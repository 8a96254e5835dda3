# Open: a `create` that times out exits with 1, and may take effect

**Found by** an independent tester (a model), reading the code. Case: `exit-1-after-an-effect`.

**How it showed.** With a slow disk, `create`, `alter` and `resume` each exited with 1, and took effect.

**Cause.** The client ends every unanswered call to the catalog as `UNAVAILABLE`.

**Fix.** `alter` and `resume` [now exit with 3](refused-resume-loses-versions.md). `create` does not: it is a program's first request, and the client can't yet tell one that reached no node from one that got no answer. Running it again settles it.

**Test.** `OperatorsChangesTest.soMayACreate`, expected to fail.
