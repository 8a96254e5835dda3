# A voter that slept through a restore kept the sound voters from electing

**Found by** an independent tester (a model), on real processes. Case: `sleeper-keeps-sound-voters-from-electing`.

**How it showed.** Two of three voters were replaced after a backup, and one of the new ones was paused through the restore. It woke, and `status` was clean. When the leader died, the other two elected nobody. Nothing was lost.

**Cause.** Since [a fix](paused-voter-stops-the-restored-voters.md), the sleeper shut its gate only on the word of most of its own voters, and only one of those ran. With its gate open and the latest term, its roster passed for the newest, and left the sound voters out.

**Fix.** Most voters of the other history's roster count again, unless that is a roster of one, which is all that the earlier fix needed.

**Test.** `StrangersTest.norOneWhoseFellowVoterWasSeatedAfterTheBackupToo`.

**Cost.** If majorities of two histories both run, voters that lose their leader shut their gates, and wait until an operator has chosen.
