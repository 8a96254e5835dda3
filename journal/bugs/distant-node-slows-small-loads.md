# A distant node slows small loads by more than half

- **Found by:** `ZonesTest`, at 592bb037. It had passed by chance, on medians of 13 and 20 loads.
- **Showed as:** With one follower of three 60 ms away, a small load took 1.5 to 1.7 times as long in the simulator, where the goal is 1.5.
- **Cause:** The simulator's disks, and not the distance. Its syncs take 0.1 to 50 ms at random, and are nearly all of a small load's time. With three near nodes each step waits for the second of three, and with two for the slower of both.
  A follower that is switched off costs the same. On two seeds, with 20 s of loads each, the medians went from 69 and 69 ms to 104 and 107 with a distant follower, and from 73 and 63 to 102 and 103 with a dead one.
  The trace shows no step that waits for the distant node. No protocol that needs a majority's syncs can do better, except by being slower when all are near.
- **Fix:** None in the product. As an expected failure the test had flipped with every change to the order of events.
- **Test:** `ZonesTest.norDoesADistantNode` allows 1.1 times the median with that follower dead, over a minute on uneven disks. It measured 111 ms against 114, and 249 if the distant node keeps its work.
  `norDoesADistantNodeOnSteadyDisks` keeps the old limit and workload, on disks whose syncs all take the same time.
