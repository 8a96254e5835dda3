# Lookups timed out on a full link

**Found by:** an independent tester (a model), after the fix for `slow-link-fails-a-load`.

**How it showed:** With 64 threads decoding over 10 Mbit/s, 8 calls failed with "No replica of shard 0 has answered", and every node was well. It took 102 s, and
122 MB came for 81 MB of answers.

**Cause:** Each lookup was timed by itself. One that had queued for 15 s was taken for lost and sent again, behind its own answer.

**Fix:** A lookup's wait is timed from the last answer to an earlier lookup at that node. Later ones don't count, so one that is lost still ends on a busy client,
which a deadline that all share would prevent. The same run then had no failure, took 67 s and received 81 MB (one run each).

**Test:** `FullLinkTest`.

**Cost:** A lookup can outlast its timeout while those before it are answered.
