# Hundreds of loads at once fail, and blame nodes that are up (open)

**Found by:** an independent tester (a model), reading the code.

**How it showed:** Of 500 loads, 154 committed, and 29 were told to bring back nodes.

**Cause:** Nothing admits loads in turn, so their calls time out in the same queues. `Quorums.explain` takes any such node to be down.

**Fix:** Not tried. Loads need to wait for a turn to stage, and the advice needs to ask the pulses.

**Test:** `SlowNodesTest.aLoadIsNotToldToBringBackNodesThatAreOnlyBusy`, which is expected to fail. It shows the advice, and not the overload.

**Cost:** None yet.
