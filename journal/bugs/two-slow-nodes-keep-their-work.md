# Two slow nodes that share shards keep their work

- **Found by:** Its developers (models).
- **Shows as:** A load waits for a slow node if another with its shards is slow too, or if it stands in for a dead one. It does end, with the right codes.
- **Cause:** Work moves only to idle stand-ins, and only once, so that [strikes don't spread](../strikes.md).
- **Fix:** None has been tried. The two would have to be judged and struck together, since striking one makes the other a stand-in.
- **Test:** `StragglersTest.oneOfTwoSlowNeighboursLosesItsWork`, which is expected to fail.
