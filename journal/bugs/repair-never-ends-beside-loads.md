# Replicas never moved while small loads went on

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** A dead node's replicas were not rebuilt, and a drain did not move.
- **Cause:** A moving replica stages nothing, so each commit put it behind, and the leader let it into the commit turn only if it was level
  at a pulse.
- **Fix:** It reports itself ready when it lacks at most 262,144 strings and its repair is not failing. The leader then holds the turn while
  it fetches the rest (`Chase`): 1 s at first, doubling up to 5 s, with three times as long for loads after each failure.
- **Test:** `SteadyLoadsTest.aDeadNodesReplicasAreRebuiltBesideSmallLoads`, and the fault check's `steady-loads`.
- **Cost:** Commits pause for each batch of moves.
- **The test's limit is close to what the design needs.** Two failed waits and their rests take 12 s, and the test allows 15. It failed once, at 51110ffc (19.7 s), and passes on later source only
  because the seed then gives another run. On seeds 1 to 30 the rebuild always ended, in 0.8 to 18.5 s, and 7 were over the limit; at caac43a, 5 were, the worst with 34 s. Neither the test nor `Chase` was changed.
