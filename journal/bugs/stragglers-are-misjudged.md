# On slow disks, a small load can strike a sound node

- **Found by:** `SlowDisksTest`, on seeds 4, 11 and 19.
- **Shows as:** Two strikes for one hung disk. Every code is right.
- **Cause:** `Stragglers` took a node's recent pace from about a second. Steps that share a disk end together, so few may end in that time.
- **Fix, in part:** A time no longer than the allowed pause gives no recent pace. Counting running steps as done also cured those seeds, but struck failed disks late or never, in at least 14 runs of 40.
- **After that:** It was rarer, and not gone. It was taken for fixed on twenty seeds, until a second reader (a model) ran seed 47. At f9986baf seeds 47, 92 and 97 give two strikes, and the rest of 21 to 300 pass. Those three were not traced.
  Late strikes were once seen on seeds 5 and 14. They had gone before this fix, and were never traced.
- **The rest of the cause,** traced in seed 17 at 592bb037: when the recent time was too short for a rate of reads, the rule went by finished steps. A node that had read as much as its neighbours then seemed to need 4.7 s more.
- **Fix:** The rate is then taken over the whole search. Seeds 1 to 546 each gave one strike.
- **Test:** `SlowDisksTest` on seeds 1 to 20, of which 17 failed before, and `MisjudgedStragglersTest` on 21 to 546, which takes 400 core-seconds.
