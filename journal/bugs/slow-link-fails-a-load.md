# A load failed on a slow link

**Found by:** an independent tester (a model).

**How it showed:** A writer behind 10 Mbit/s could not load 80 MB: "No replica of shard N has answered", with every node well.

**Cause:** Frames queue behind each other, and each had a deadline of its own.

**Fix:** An answer to any of a run's frames restarts the timeout for all. The case then committed in 124 s.

**Test:** `WatchedClientTest.framesThatQueueOnASlowLinkOutlastTheTimeoutWhileOthersAreAnswered`.

**Cost:** A dead shard is reported only once the others have had no answer for the timeout. A frame that is still being sent can still earn its node a strike,
so that load sent 146 MB.
