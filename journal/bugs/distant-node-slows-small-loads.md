# A distant node slows small loads by more than half

- **Found by:** `ZonesTest`, at 592bb037. It had passed by chance, on medians of 13 and 20 loads.
- **Shows as:** With one follower of three 60 ms away, a small load takes 1.5 to 1.7 times as long, where the goal is 1.5. Over 40 s on each of six seeds, the medians were 65 to 70 ms without the fault and 103 to 113 with it. Every code is right.
- **Cause:** Not traced. The distant node does lose its work. Each step then waits for the one near follower and not for the quicker of two, and the simulator's disks are uneven. On real nodes [the ratio was 1.1](../zones.md#measured-on-real-nodes), in single runs.
- **Test:** `ZonesTest.norDoesADistantNode` has the same limit and workload, and is expected to fail. `aDistantNodeServesNoSmallLoadUntilItIsNear` keeps the old test's other assertions and its planted bug. No second reader has seen this.
