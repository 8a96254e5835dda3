# Waiting JSON calls used up the connections

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** With the cluster stopped and 200 calls a second, 19 of 46 health checks were hung up on.
- **Cause:** Any number of calls could wait, each on one of 2,048 connections. The JDK's server does not tell when a caller has left.
- **Fix:** At most 1,024 wait. The rest get 503 and `Connection: close`.
- **Test:** `JsonOverloadTest.waitingCallsLeaveConnectionsForHealthChecks`.
- **Cost:** A burst of over 1,024 calls is partly refused.
