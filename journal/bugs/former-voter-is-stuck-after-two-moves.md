# A former voter was in trouble for good after the cluster's second move

**Found by** an independent tester (a model), on real processes. Case: `former-voter-is-stuck-after-two-moves`.

**How it showed.** A member kept the log from when it had voted. After one move of the cluster all was well. After the next, `status` said that it had no leader, and it could take no vote.

**Cause.** A moved cluster's identity is worked out from the last one. A log wrote that down only when a leader called it, and none calls a former voter.

**Fix.** It also writes it down when it sees that cluster's leader. Addresses from before an earlier move don't count as its old place. A node that was down from one move to the next still needs its `catalog/` moved away.

**Test.** `BackupOfAMovedVoterTest.aFormerVoterThatRanAfterEachMoveCanVoteAgain`.

**Cost.** None.
