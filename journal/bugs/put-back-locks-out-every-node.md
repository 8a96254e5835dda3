# An old catalog that passed for a move rewrote every node's identity

**Found by** an independent tester (a model), reading the code. Case: `put-back-locks-out-every-node`.

**How it showed.** The nodes had moved one at a time since a backup, so its logs took themselves for a moved cluster. After the newest were put back, no node could join.

**Cause.** A node wrote the new cluster's identity into its folder as it joined.

**Fix.** It does so only once the leader has accounted for all that it has seen, and some dictionary is open.

**Test.** `MembershipTest.aFolderNamesAMovedClusterOnlyOnceThatIsKnownToBeCurrent`.

**Cost.** None.
