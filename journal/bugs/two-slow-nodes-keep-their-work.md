# Two slow nodes that share shards keep their work

- **Found by:** Its developers (models).
- **Showed as:** A load waited for a slow node if another with its shards was slow too. It did end, with the right codes.
- **Cause:** Work moves only to idle stand-ins, and only once, so that [strikes don't spread](../strikes.md).
- **Fix:** A node is judged and struck together with its busy stand-ins, if each is a straggler and idle holders can take all their shards.
- **Test:** `StragglersTest.twoSlowNeighboursLoseTheirWorkTogether`.
- **Left:** A slow node that stands in for a dead one keeps its work until it stops. At ten times slower, an hour of 17 s took 173 s. No fix has been tried: the leader hears only counts of strings and times,
  in which a stand-in with a cold cache looks the same, and the next would be as cold. `SlowStandInTest` is expected to fail.
