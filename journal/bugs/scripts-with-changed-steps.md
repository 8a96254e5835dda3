# The testers' scripts whose steps a fix has changed

A restore by `cp -a` now stops every dictionary, and `cluster start` then exits with 1. Scripts that restore only to set the scene stop there. Each passed in a copy with the change below.

| Script | The copy |
|---|---|
| abandoned-folder-wins-the-election, old-folder-stops-the-voters, one-folder-from-the-abandoned-history, restore-without-loads-is-overruled | Restores with `cp -al`, which doesn't show |
| copy-joins-the-original, gateway-misses-alter-after-restore | Runs `resume --nothing-lost` |
| mark-vouches-for-later-codes, table-append-forges-marks | Ignores that status. The second also runs `resume --nothing-lost`. |
| moved-shard-is-stranded-by-a-restore | Runs `resume d --after 200000`. |
| bad-index-loses-an-overlapped-load | Flips a bit of the index. As written it hits the strings, which one replica can't mend; a second tester (a model) confirmed that. |

Two scripts of earlier bugs stop in their set-up, and have no such copy yet: encode-ignores-remembered-version, for the same reason, and late-drain, since no `drain` is sent without a leader.
The testers' checker of records takes an `alter`'s empty version for "a version that nobody loaded".
