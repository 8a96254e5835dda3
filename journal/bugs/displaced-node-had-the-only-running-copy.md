# A node with the only running copy gave way to an older folder

- **Found by:** An independent tester (a model), reading [an earlier fix](empty-folder-shuts-out-the-real-one.md). It was shown only in the simulator.
- **Showed as:** A node that had been started empty was refused once the real folder came back. Of some shards with two replicas, its partner was down and drained, and the real folder lacked their newest version.
- **Cause:** A drained node that is down counted as whole, even while shards were still placed on it.
- **Fix:** It counts so only once it holds none.
- **Test:** `DisplacedNodeTest`.
- **Cost:** The real folder is refused in that case, and told to stop the other node first.
