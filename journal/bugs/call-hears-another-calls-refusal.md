# A call heard another call's refusal

**Found by** an independent tester (a model), once, as a node was killed.

**How it showed.** Two get-or-assign calls failed as `UNAVAILABLE`, with the refusal of a third, which quoted that call's value.

**Causes.** There were two.

1. A refused load withdraws. If no leader that has led all along confirms that, the load fails as `OUTCOME_UNKNOWN`, with the refusal's words. `SharedLoads` took that for a fault of the cluster, and gave it to the load's calls and to all that waited behind it.
2. `JoinerLink` kept one trouble for a whole request. At the timeout, every unsettled call got the last one's words.

| Option | |
|---|---|
| Give the other calls neutral words | They would still fail because of another's rows. |
| **Split such a load like any refused one** | Each half may wait 3 s more for its withdrawal. A cluster that is really down fails the next half in its own words. |

**Fix.** The load is split, and its calls remember the lost try, so that no later failure says that nothing was committed. `JoinerLink` keeps a trouble for each call.

**The rest of the kind.** Only `INVALID` failures are about rows, and those now reach a call only from a load that it had to itself. The gateway joins calls through the same classes, and the questions that it shares have no rows. The text of an exception that is a bug also went to every call of its load, and could quote a value. Now they hear only its class and its place in the source (`AssignCallTest`, which failed without that).

**Tests.** `GetOrAssignTest.soIsOneThatCouldNotWithdraw`, with a planted bug, and `JoinerTest.callsThatTimeOutTogetherEachHearOfTheirOwnTrouble`.
