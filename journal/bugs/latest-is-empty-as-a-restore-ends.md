# "Latest" was empty as a restore ended

**Found by** an independent tester (a model). Case: `latest-is-empty-as-a-restore-ends`.

**How it showed.** Just as a restore finished, "latest" was version 0, so an encode gave null for values of the backup. After a catch-up it was an earlier version too.

**Cause.** While the witness lacks the head, the leader calls the version in its record the latest. But a restore is recorded at any point on its way, so that version may never have been the latest.

**Fix.** The record of a restore never stands in for the head, so "latest" waits for the witness. The rule goes by the record and not by the dictionary's state, so it also holds once a grown or restored copy has been renamed, has replaced its original, or has been resumed.
An import needs no such rule. It is one commit, and until that is confirmed the version before it is the latest.

**Test.** `EndOfARestoreTest`, which restores into more shards beside the original, and catches up.

**Cost.** While the witness is away, a held restore whose last change is unconfirmed has no "latest".
