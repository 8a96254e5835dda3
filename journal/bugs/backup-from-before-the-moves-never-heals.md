# A voter's backup from before the cluster moved never healed

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Three voters moved one at a time, and got new seeds, until no old address was left. One was then restored from a backup of before. Its log never took part
again, and it advised giving the old addresses up, which would have led to a second cluster.

**Cause.** `Owner.clusterAt` takes a log whose address, seeds and roster share nothing with its new place for part of a copied cluster, and gives it a new identity.
`Voter.enlist` then refused the leader.

**Fix.** While such a log has not passed its gate, and a voter of the cluster that wrote it runs at one of its seeds, that cluster's leader may enlist it. The old log is set aside,
and never replaced if it has a committed entry that the leader lacks. Meanwhile it takes no `give-up`. A real copy has seeds of its own, and is left alone.

**Test.** `BackupOfAMovedVoterTest`.

**Cost.** None. If no voter runs at any of its seeds, it still passes for a copy.
