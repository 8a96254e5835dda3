# A node that loses packets seemed to slow small loads

- **Found by:** `ZonesTest.norDoesANodeWhosePacketsMustOftenBeSentAgain`, at 3e3eacbf.
- **Showed as:** A median of 117.6 ms, where the limit was 1.5 times a healthy 62.4.
- **Cause:** The test. As with [a distant node](distant-node-slows-small-loads.md), each step mostly waits for the slower of two uneven disks, which takes 1.6 times as long if it always does.
  Its medians were of 15 to 20 loads, and the healthy one is anything from 58 to 104 ms by the seed. At 36f693cd it passed by luck, with 95.0 against 1.5 times 69.3, and would have failed on seed 4.
- **Fix:** None in the product, which is no slower. These are medians over a simulated minute, in ms:

| One follower of three | Seeds | At 36f693cd | At 3e3eacbf |
|---|---|---|---|
| Healthy | 1 | 69 | 71 |
| Delays a fifth of its packets by 200 ms | 1 to 4 | 95, 100, 99, 102 | 100, 101, 100, 95 |
| Dead | 1 to 4 | 112, 110, 111, 110 | 113, 110, 104, 111 |

- **Test:** It keeps its seed, fault, disks and limit of 1.5 times, and takes both medians over a minute: 100 ms against 71. That leaves only 5%, nearly all the rest being the disks' doing.
  `norDoesSuchANodeOnSteadyDisks` has the old timing without them, and measured 77 ms against a healthy 70. If a late node keeps its work, the two measure 455 and 463 ms.
  A bound by the dead follower's pace would be steadier, but looser: 113 ms for 106.
