# With two dead nodes of four, nothing was rebuilt

- **Found by:** An independent tester (a model), on real processes.
- **Showed as:** Loads stayed stopped, though the two living nodes could hold a majority of every shard.
- **Cause:** The leader planned no moves unless every replica had a living node to go to.
- **Fix:** If a majority can be had, dead nodes keep the spare places and the living get the rest.
- **Test:** `TooFewNodesTest`.
- **Cost:** Replicas move again when the dead nodes return.
