# With one replica, a flipped bit could spoil a rebase or a commit

- **Found by:** Its developers (models), reading the code. The promises excepted it.
- **Showed as:** Only in tests. A changed word in a rebase kept a rival's strings, which would get second codes. One in an acknowledgement entered the commit's record, which no replica could follow.
- **Cause:** Only a majority of replicas guarded those two steps.
- **Fix:** An only replica works the drops out twice, from contents that it reads afresh (`StagedSegment`). The leader needs the same answer twice (`Quorums.countSeconded`).
  A scan that finds a slab's contents wrong now forgets them too, or it would fail again and again.
- **Test:** `OnlyRebaseTest`, and `CommitRecordTest.norDoesOneWrongAnswerOfAnOnlyReplica`.
- **Cost:** With one replica, a second round trip for each commit and twice the rebase. Not timed.
