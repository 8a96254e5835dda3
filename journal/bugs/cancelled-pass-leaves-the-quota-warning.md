# `status` went on naming a quota after a load had fitted

- **Found by:** `SignalsTest.aSmallLoadStillFitsUnderSuchAQuota`, which is its test. It failed on 14 of 60 seeds, and on 13 of 60 in 0.6.0.
- **Showed as:** A small load committed after a large one had found no room, and one node still said "Loads do not fit".
- **Cause:** A new strike cancelled the node's staging while it synced its file. A cancelled pass didn't count as a load that fitted, and the next pass had nothing left to write.
- **Fix:** A pass counts if it has written all of its shards, cancelled or not. None of 100 seeds fails.
