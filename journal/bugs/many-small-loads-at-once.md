# Hundreds of loads at once failed, and blamed nodes that were up

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** Of 1,000 loads on four cores, 346 committed, 209 were told to bring back nodes, and the catalog lost its leader.
- **Cause:** Nothing admitted loads in turn, so their calls timed out in the same queues. `Quorums.explain` took any such node to be down.
- **Fix:** 32 loads of a dictionary stage at once, and the rest wait in line (`Entrance`). Commits ahead of a load count as its progress. One that has had 3 s no longer counts, so
  large or stalled loads stop no others. The advice asks the pulses.
- **Test:** `SlowNodesTest`: `hundredsOfLoadsAtOnceStageAFewAtATime`, `aLoadIsNotToldToBringBackNodesThatAreOnlyBusy`.
- **Cost:** A load may wait 3 s for each 32 large or stalled ones that were ready just before it. Each dictionary has its own line.
