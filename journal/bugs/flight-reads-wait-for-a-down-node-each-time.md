# Flight reads wait for a down node each time

**Found by:** an independent tester (a model).

**How it showed:** While one node of three is frozen, every small pinned Flight encode that needs only that node waits about 1 s for it afresh, with its turn held, long after status calls the node down. So a gateway serves one call a second per turn, and 90 small calls at once, which take about 2 s otherwise, end in "The gateway is busy". JSON's encode remembers the silent node, and stays quick.

**Cause,** from reading the code: Each Flight call's bulk encoder has a new Router.forBulk, which has no strikes and no word of which nodes are down.

**Fix:** A bulk read starts from the strikes of its client's small reads, and tells them of each new one (`ServerChoice.shareWith`). Those are forgotten after 10 s, so only the calls of that moment wait again.

**Test:** `LateNodesTest.onlyTheFirstBulkReadWaitsForAFrozenNodeUntilReadersForgiveIt`, and [the script](../../verification/known-issues/cases/fixed/flight-reads-wait-for-a-down-node-each-time.sh).

**Cost:** A long encode keeps away, to its end, from a node that had a strike at its start.
