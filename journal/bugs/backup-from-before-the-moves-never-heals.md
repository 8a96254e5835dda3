# A voter's backup from before the cluster moved never heals (open)

- **Found by:** An independent tester (a model), on real nodes.
- **Steps:** Back up a voter of three. Move the voters to new addresses one at a time, and replace the seeds as you go, until no old address
  is left. Load something. Put the backup in place of that voter's folder, while the other two run.
- **Shows as:** Its log never takes part again, and restarting it does nothing. The catalog goes on with two voters, so the next restart of
  either stops loads. The node itself waits for the old addresses, and advises giving them up. Nothing is lost.
- **Cause:** `Owner.clusterAt` takes a log whose address, seeds and roster share nothing with its new place for part of a copied cluster, and
  gives it a new identity. `Voter.enlist` then refuses the leader, since the log is not empty and is another cluster's.
- **Meanwhile:** Start that node with an empty folder.
- **Fix to try:** Keep the new identity provisional until the log has taken part under it. Until then, let a leader of the identity that is
  stored in the log enlist it, which sets the old log aside. A copied cluster must still never join its original.
- **Test:** `BackupOfAMovedVoterTest.soDoesOneFromBefore`, expected to fail. A backup from after the moves heals.
