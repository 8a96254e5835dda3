# Replicas never moved while small loads went on

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** A dead node's replicas were not rebuilt, and a drain did not move.
- **Cause:** A moving replica stages nothing, so each commit put it behind, and the leader let it into the commit turn only if it was level
  at a pulse.
- **Fix:** It reports itself ready when it lacks at most 262,144 strings and its repair is not failing. The leader then holds the turn while
  it fetches the rest (`Chase`): 1 s at first, doubling up to 5 s, with three times as long for loads after each failure.
- **Test:** `SteadyLoadsTest.aDeadNodesReplicasAreRebuiltBesideSmallLoads`, and the fault check's `steady-loads`.
- **Cost:** Commits pause for each batch of moves.
- The test then passed only on some seeds, for [another cause](dead-source-holds-up-each-repair.md).
