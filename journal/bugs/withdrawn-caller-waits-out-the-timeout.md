# A withdrawn caller waited out its timeout

**Found by:** an independent tester (a model), reading the code.

**How it showed:** While one follower lacked the list, a withdrawn credential failed only at the timeout, as if the cluster were down.

**Cause:** Any answer, even one that named another node, made the search disregard refusals.

**Fix:** The refusal is final once a voter still follows that leader 3 s later. Throwing at once would be wrong: a leader whose own credential has expired also
refuses, until it is deposed.

**Test:** `DeniedByLeaderTest`.

**Cost:** None.
