# Flight reads wait for a down node each time

**Found by:** an independent tester (a model).

**How it showed:** While one node of three is frozen, every small pinned Flight encode that needs only that node waits about 1 s for it afresh, with its turn held, long after status calls the node down. So a gateway serves one call a second per turn, and 90 small calls at once, which take about 2 s otherwise, end in "The gateway is busy". JSON's encode remembers the silent node, and stays quick.

**Cause,** from reading the code: Each Flight call's bulk encoder has a new Router.forBulk, which has no strikes and no word of which nodes are down.

**Fix:** None yet. A trial in which bulk reads shared the strikes of small ones made the script pass, but the simulator could not show the wait, so it had no test.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/flight-reads-wait-for-a-down-node-each-time.sh), and expects the fault.
