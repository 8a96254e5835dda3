# The testers' scripts whose steps a fix has changed

A restore by `cp -a` now stops every dictionary, and `cluster start` then exits with 1. Scripts that restore only to set the scene stop there. Each passed in a copy with the change below.

| Script | The copy |
|---|---|
| abandoned-folder-wins-the-election, old-folder-stops-the-voters, one-folder-from-the-abandoned-history, restore-without-loads-is-overruled | Restores with `cp -al`, which doesn't show |
| copy-joins-the-original, gateway-misses-alter-after-restore | Runs `resume --nothing-lost` |
| mark-vouches-for-later-codes, table-append-forges-marks | Ignores that status. The second also runs `resume --nothing-lost`. |
| moved-shard-is-stranded-by-a-restore | Runs `resume d --after 200000`. |
| encode-ignores-remembered-version | Restores with `cp -al`. A second copy keeps `cp -a`, and ignores that status. |
| add-nodes-frees-nothing | Its stand-in for a small disk also gives a small total size, since the room that is kept for the catalog goes by that. |
| stalled-rerun-deletes-anothers-file | Stalls the run at its `rename`, since a deletion now begins by moving the file aside. |
| late-drain | Sends the `drain` to the leader while one node is down, since none is sent without a leader. Its late delivery gives no code again. |
| bad-index-loses-an-overlapped-load | Flips a bit of the index. As written it hits the strings, which one replica can't mend; a second tester (a model) confirmed that. |

The testers' checker of records takes an `alter`'s empty version for "a version that nobody loaded".
