# 0.5.0's `backup` is refused after an `alter` or `erase`

**Found by:** an independent tester (a model).

**How it showed:** After `permacode upgrade`, once `alter --as uuid` had found a stray, every `backup` of that dictionary by 0.5.0 failed with "A rule has format version 5". Any `erase` does the same.
[A client should work with the next release's nodes](../../docs/operations.md#upgrading).

**Cause:** `Facts.records` sent the rules as they are stored. Locked strays and the time of the last erasure are of format 5, and the request didn't say which formats its sender reads.

**Fix:** The request names its sender's format. One that names none gets the rules without the parts of format 5.

**Test:** `ErasedIdsTest.aBackupOfTheEarlierReleaseCanReadTheRulesAfterAnErasure`, and the one after it.

**Cost:** Such a backup doesn't date its erasures. If one came after the upgrade, its restore needs `--erase-again`, and so the new command.
Nor has it the [locked strays](alter-locks-out-no-decode-credentials.md), like every backup of format 4. Its restore finds the same codes, but refuses a `--no-decode` credential until an admin repeats `alter --as`, as the message says.
