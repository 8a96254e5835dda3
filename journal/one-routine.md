# One routine for an operator's change

## The problem

Exit status 1 promises that nothing has changed. That rested on 31 wrappers, each put by hand round a step that followed a proposal, and on a list of requests. Each change also chose among four waits for the witness. [Two](bugs/import-exits-1-and-leaves-loads-held.md) [commands](bugs/resume-gives-up-voters-and-exits-1.md) broke the promise.

## The design

`Changes.make` gives a request a `Change`, through which it proposes. Any failure after that is in doubt, unless the step shows that the catalog applied the proposal to no effect, as when two clients create one name. There is one wait, `confirm`.

| What `confirm` waits for | Verdict |
|---|---|
| The record's position reaches the log's last commit | Each retry would wait for a later position. Beside a stream, a witness whose round outlasts one try would never catch up. |
| The record has the dictionary as it is now | It misses changes that the record doesn't describe, such as the end of a restore. |
| **A round that began after the last operator's proposal was applied** | Chosen. It covers both, and a retry that proposes nothing waits for the same round. |

A `ScopedValue` would have saved handing the `Change` on, but the simulator runs many tasks on one thread.

An erasure writes its list on a task that outlasts the try, so it keeps its own marks (`Proposed`), and so does the end of leases. A `resume` is in doubt by its token.

**A `create` that is retried into a restored catalog** was thought to exit with 1. It exits with 3, since the refusal follows a try that was never answered. `UnknownOutcomesTest` now has the case.
