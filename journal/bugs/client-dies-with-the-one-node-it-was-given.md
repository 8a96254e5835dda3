# A client died with the one node that it was given

**Found by:** an independent tester (a model).

**How it showed:** A gateway that was given only the leader's address failed every call once that node had died, though the cluster was sound.

**Cause:** A client learnt of voters only when it was sent elsewhere, which a leader never does.

**Fix:** It keeps three of the members in each placement that it gets, and asks them last.

**Test:** `LastingClientTest.itOutlivesTheLeaderThatWasItsOnlyAddress`.

**Cost:** None. A client that has opened no dictionary yet still knows only its own addresses.
