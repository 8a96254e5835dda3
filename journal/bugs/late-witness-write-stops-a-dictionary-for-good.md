# A late write stopped a dictionary for good

**Found by** an independent tester (a model). Case: `late-witness-write-stops-a-dictionary-for-good`.

**How it showed.** A write to S3 arrived after its node had been restored and had confirmed other loads. No `resume` opened the dictionary.

**Cause.** Nothing told an entry that was never confirmed from one that was.

**Fix.** An entry names those that it replaces, and earlier leaders' that were deleted before it. That proves which came too late (`LateWrites`), and the leader deletes it. Counting generations was rejected: an unconfirmed entry can have the higher one. A write that lands during the new leader's first two rounds, or from other addresses, can't be proved late, and stops loads. The witness then has the same files as after a write that was confirmed just before the restore, or by a copy that still ran, and that must stop them.

**Test.** `UnwitnessedVersionTest.aWriteThatLandsAfterAnotherHistoryWasConfirmedStopsNothing`.

**Cost.** Up to about 600 bytes in an entry. It needs format level 5.
