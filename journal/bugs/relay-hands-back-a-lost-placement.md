# A late answer could give a node the placement of a lost history

**Found by** the author of [a fix](second-restore-keeps-the-lost-placement.md) (a model), reading the code. Only its two steps were reproduced, in unit tests.

**How it could show.** A node would go by a lost placement until the next election, so loads that need it would time out.

**Cause.** A relay's finished answers last half a second, which no restore fits in. But a request that was under way was shared for as long as it took, also across a pause. And a node compared its revision with the leader's only at that leader's first pulse.

**Fix.** A relay shares no request that is over 2 s old. A node takes the topology afresh whenever a pulse has a lower revision than the node had at the pulse before.

**Test.** `SharedTest`, and `MembershipTest.aPlacementThatStaysAheadOfTheLeadersMayBeLost`.

**Cost.** One request to the leader after a pulse that is very late.
