# Nothing warned that one rack could stop loads

**Found by:** an independent tester (a model), reading the code.

**How it showed:** The only node of a third rack was drained. Each shard then had its majority in one rack, and `status` was clean.

**Cause:** Nothing looked at racks after placing.

**Fix:** `status` names each rack that has more of a shard than its majority can spare, unless the nodes are all in one rack or replicas are still to
move. It does not look at the racks of voters.

**Test:** `StatusReportTest.itNamesTheRacksWhoseLossWouldStopLoads`.

**Cost:** A cluster in two racks always has this problem listed.
