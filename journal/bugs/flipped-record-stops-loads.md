# A flipped bit in the leader's record of a commit stops a dictionary (open)

- **Found by:** A developer (a model), by reasoning. It has been shown only in the simulator.
- **Steps:** In the leader, flip a bit of `segmentDigests` in one `Command.Commit` before it is encoded. Restart every node, and load again.
- **Shows as:** The version commits, and every replica stays "still catching up" with it. Later loads time out, since they need the shard
  at that version.
- **Cause:** `RebaseRound.commit` copies the digests that a majority acknowledged, and nothing checks the copy. The log's checksum then covers
  the wrong bit, and every voter applies it. No replica's segment has that digest, so none can follow or be repaired.
- **Meanwhile:** No cure has been tested.
- **Fix to try:** Work out the new head's digest a second time, straight from the acknowledgements, and put it in the record. The catalog
  ignores a commit whose fields give another, and the leader tries again. This changes the log's format.
- **Test:** `BadRecordTest.loadsGoOnAfterABitFlipsInTheLeadersRecordOfACommit`, expected to fail.
