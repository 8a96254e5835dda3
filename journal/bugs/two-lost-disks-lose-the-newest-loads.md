# Two lost disks can lose the newest loads

- **Found by:** A reader of the promises (a model).
- **Shows as:** A load is confirmed on two of three replicas. If both lose it before the third has its copy, its shard gives errors. There is no miss and no second code.
- **Cause:** A commit needs a majority. The third copy is late if its node is down, is [up to 10 s behind](slow-node-stays-behind.md), or [puts it off](../node-hour.md#the-third-copy-follows-the-commit) for 350 ms.
- **No fix is possible** with three replicas. Loads must go on while one node is paused, and then two copies are all there can be. Nothing tells a paused node from a slow one.
  Without the 350 ms the usual window would be shorter, but still there. Five replicas confirm on three.
- **Test:** `TwoLostCopiesTest`. One method pins the errors, and the other is expected to fail.
