# A node that a move left behind could not be drained

**Found by:** an independent tester (a model), reading the code.

**How it showed:** `status` said to drain `HOST:0`, and `drain` refused that address.

**Cause:** Only `give-up` read port 0. And of several such members on one host, the first was always chosen.

**Fix:** Both commands share a converter. Each `drain` takes a member that is not draining yet.

**Test:** `OperatorAdviceTest.drainTakesTheAddressOfANodeThatWasLeftBehind`, `StatusReportTest.nodesThatWereLeftBehindOnOneHostAreDrainedInTurn`.

**Cost:** None.
