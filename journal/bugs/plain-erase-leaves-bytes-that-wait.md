# A plain `erase` left the bytes that wait for a deadline

**Found by** an independent tester (a model). It was never released.

**How it showed.** `ann` was erased, and later `bob` with `--purge-within 30d`. A plain `erase` of `ann`, or of a value that the dictionary lacks, then exited with 0 and left `bob`'s bytes. The manual says that it removes all that wait.

**Cause.** Only a new version brings deadlines forward. A list's id is its values and its term, so the first was taken for a retry, and the second never reached the leader. One that had only values of lost versions made its version, but didn't wait for the purge.

**Fix.** An erasure makes a version whenever the last one has a longer term, even with no values (`EraseRequests`). The last one is enough to ask, since it has taken all earlier ones along. The new list takes the next id in its digest's series, and a retry finds the last of that series.
A plain erasure that finds nothing waits for the last erasure's bytes, so that running it again after status 3 settles it.

| Not chosen | Why |
|---|---|
| Compare deadlines with the leader's clock | A deadline that has passed may still be unmet, and a retry could be judged otherwise than its first try. |
| Make the list unique with a fingerprint of no value | Such a list can't be written again into a new witness. |
| Only say in the output that bytes remain | A script goes by the exit status. |

**Test.** `PurgeDeadlinesTest`: `aPlainErasureRemovesAllThatWaitThoughItRepeatsOneOrFindsNothing` and `aShorterTermHastensAllThatWaitThoughItFindsNothing`, with planted bugs.

**Cost.** In a dictionary that has erased before, an `erase` that finds nothing now asks the leader, and a plain one asks every node. If the last erasure's purge is already over, one needless version is made, which rewrites nothing.
