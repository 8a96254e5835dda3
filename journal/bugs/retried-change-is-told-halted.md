# An `alter` or `create` that had taken effect failed as if it had not

**Found by** an independent tester (a model), reading the code.

**How it showed.** The answer was lost, the catalog stopped its dictionaries, and the client's retry was refused as `HALTED`, which is exit status 1. After `resume` the change was there.

**Cause.** A refusal of the last try was taken for the outcome of all.

**Fix.** An `alter` that is told `HALTED` after it was sent has an unknown outcome. Voters that wait for `resume` refuse no change, so a `create` ends as any other without a leader.
Both still fail with status 1 if the catalog had stopped before, since they ask first.

**Test.** `OldCatalogTest.anAlterThatIsRetriedIntoAStoppedCatalogMayHaveTakenEffect`, and the one after it.

**Cost.** Clients of earlier releases wait out their timeout for that `create`.
