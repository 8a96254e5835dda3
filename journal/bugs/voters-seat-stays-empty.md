# A voter's seat stays at an address that no node has

**Open.** Found by the simulator: `bin/simulate replay 2935`, one of the suite's 4,000 seeds. A change of the workload had changed the schedules.

**Shows as** `AllIsWell` failing, two minutes after the last load: "These voters are not taking part in the catalog yet: n4:7000". Every listed node is up, none is at that address,
loads can commit, and no other check fails. It has not been shown on real processes.

**Cause.** Not traced. Start at `Reseating.keepOrRefill`, which should follow a voter's log to its new address, and at the leader's `Seats`.

**Test.** `SimulationTest.aSeatThatIsLeftEmptyIsFilled` is expected to fail. The campaign still runs that seed, and passes over this one failure of it; take that filter out with the fix.
A change of schedules can make the seed pass by chance, so write a directed test first.
