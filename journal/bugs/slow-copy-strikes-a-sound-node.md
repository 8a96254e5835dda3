# A copy from a busy disk strikes a sound node

- **Found by:** `SlowDisksTest`, on seed 8 with a frozen node, at d236f994.
- **Shows as:** Two strikes for one failed node. Every code is right.
- **Wrong guess:** `EarlyMoves`, which had just changed. It judges nothing on cold disks. The strike was `StageRound`'s, for a server from which a needed holder could not copy.
- **Cause:** One reply to `Copy` read every extent that was ready, one after another, up to 2 MiB. Two had left the cache, and waited 3.1 s and 2.5 s behind the node's searches. The caller gives up after 4.4 s. With the third holder frozen, the shard had no majority without it.
- **Fix:** A reply takes no more extents once it has read for 0.4 s. The caller asks again for the rest, as it does after a full reply.
- **Not chosen:** Waiting for as long as the server answers probes. A node whose disk hangs answers them too.
- **Still so:** A single read of about 4 s fails the copy, and can cost a strike.
- **Test:** `SlowCopiesTest`. Seed 8 alone proves little, since each new look at the clock changes the simulator's draws. With a clock that draws nothing, the same two reads took as long, and cost no strike.
