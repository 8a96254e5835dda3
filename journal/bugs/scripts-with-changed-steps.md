# The testers' scripts whose steps a fix has changed

A restore by `cp -a` now stops every dictionary, and `cluster start` then exits with 1. Scripts that restore only to set the scene stop there.

A second tester (a model) made each copy below afresh. At b3b8dbbf each passes, and so does its control if it has one. Each fails, with the script's own fault, on the
release that had the bug. A restore that *doesn't show* has the backup's bytes, and hard links that keep the catalog's times of birth.

| Script | The copy | Fails on |
|---|---|---|
| abandoned-folder-wins-the-election, old-folder-stops-the-voters, one-folder-from-the-abandoned-history, restore-without-loads-is-overruled | Its restore doesn't show. It gives the same results if `cp -al` both takes and restores the backup. It also passes with `cp -a` and the `resume` that is then due. | 80d4565d |
| copy-joins-the-original | Runs `resume --nothing-lost`. | 80d4565d |
| mark-vouches-for-later-codes, table-append-forges-marks | Ignores that status. The second also runs `resume --nothing-lost`. | 80d4565d |
| moved-shard-is-stranded-by-a-restore | Runs `resume d --after 200000`. | 80d4565d |
| add-nodes-frees-nothing | Its stand-in for a small disk also gives a small total size, since the room that is kept for the catalog goes by that. | 80d4565d |
| bad-index-loses-an-overlapped-load | Flips a bit of the index, 10,000 bytes from the end. As written it hits the strings, which one replica can't mend, and exits with 1. | 80d4565d |
| init-founds-a-second-cluster | Between tries, drains the seeds before it stops them. They now rejoin, so as written it can stop all three holders of a shard. | 80d4565d |
| gateway-misses-alter-after-restore | Its restore doesn't show. A copy that runs `resume --nothing-lost` passes too, but is weaker: a `resume` hid this bug. | f10d56e |
| encode-ignores-remembered-version | Its restore doesn't show. A copy that keeps `cp -a` passes too, but is weaker: the stopped dictionary refuses the read, whatever the client remembers. | f10d56e |
| stalled-rerun-deletes-anothers-file | Also stalls the run at its `rename`, since a deletion now begins by moving the file aside. | f10d56e |
| late-drain | Sends the `drain` to the leader while one node is down, since none is sent without a leader. Its late delivery gives no code again. | f10d56e |

Earlier releases have no `resume --nothing-lost`, so the copies leave it out there.

With `HOW=staging`, old-folder-stops-the-voters still exits with 1. Nothing is overwritten, but the cluster [waits for an operator](abandoned-folder-wins-the-election.md).

The testers' checker of records takes an `alter`'s empty version for "a version that nobody loaded".
