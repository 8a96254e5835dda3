# The testers' scripts whose steps a fix has changed

The testers keep a script for each earlier bug, apart from the project's own tests. Where a fix has changed one of a script's steps, a copy with the new step is run.

## For 0.7.0

There are 472 scripts, and 45 further forms of them. A model ran all 517, and made the copies. No second reader has checked those.

At db0ae8ea, 515 passed, as written or as a copy, and none showed a regression. The copy of one more form was finished later, and passed at e1f5ff83.
The one that fails is `shells-glob-gives-a-short-count`, which is a documented limit: files that a shell has named mean those files.

### The copies

Each of the 29 passes. The last column names a release on which the copy was also run, and showed its fault. The others were not run on one: most have a step that no earlier release can take.

| Script | The copy | Fails on |
|---|---|---|
| abandoned-voter-answers-pinned-reads, given-up-voter-answers-from-behind-a-cut, given-up-voters-undo-a-resume, refused-resume-loses-versions, resume-refused-by-the-witness-shuts-voters-out | Gives `resume` a `--without`, in place of `give-up`. | |
| one-dictionarys-admin-gives-up-the-voters, printed-give-up-loses-a-version | Runs `resume --nothing-lost --without`, in place of `give-up`. It is refused in both. | |
| dead-seed-shuts-out-restarted-voters | Has no `give-up`, so the voter must serve with no operator. | |
| printed-give-up-does-nothing | Kills a third voter of the five, and a load must commit. As written it passes as soon as `status` prints no `give-up`. | f77c00bd |
| drop-of-a-stopped-dictionary-forgets-its-lost-rule, lost-erasure-after-a-resume-stops-nothing | Has the default witness in place of `--witness none`, and deletes it at the restore, so that only the nodes remember. A second form keeps it. | 78d2137f |
| move-makes-a-client-forget-what-it-saw, own-files-ignores-what-the-command-saw, rename-blinds-an-output-folder | Deletes the witness too, so that only the client or the output folder remembers. | 78d2137f |
| new-state-folder-remembers-nothing | The same. | |
| empty-load-after-a-resume-is-not-missed | Has a witness, as its control had. This is weaker, since the fix was [to require one](../witness.md). | |
| later-erasure-hides-another-copys | The standby's `erase` must be refused. Both values are erased from the original, and the backup from before both is restored. | |
| stalled-deletion-takes-a-newer-bitmap | Stalls the write of the empty bitmap, which has replaced the deletion, and also checks the count. | f77c00bd |
| crew-misses-two-alters, one-version-read-under-two-rules, rerun-with-old-kind | Alters to bytes with `--exact` or `alterExactly`. | |
| spark-cannot-count-a-large-group | Asks the manual's query with `permacode_split`, as the script allows. | |
| flink-merges-ids-that-are-not-utf8, flink-restart-follows-the-name | Gives the job a `FlinkDictionary`. | |
| backup-of-a-million-versions-ruins-its-folder | Gives a version's record the field that format 6 added. | |
| left-behind-node-cannot-be-drained | Reads the address from today's words of `status`. As written it finds none, and passes without trying the `drain`. | |
| init-founds-a-second-cluster | Between tries, drains the seeds before it stops them, as [below](#for-earlier-releases). | |
| encode-brings-back-a-forgotten-day | In its second form, gives each `encode` `--append --id`. As written, that form stops at the same step on f77c00bd. | |
| recipe-gives-too-low-a-code | In its second form, replays the first load into a new folder, since the first release's folder takes no rerun. | |

A script that takes a missing message for a pass can pass untried. So the last lines of each script that left early were read, which is how `left-behind-node-cannot-be-drained` was found to need a copy.

### Scripts that need idle cores

With 17 scripts at once on nine cores of an EPYC, seven missed a time limit. Each passed, unchanged, with at most four at once.

| Script | Busy | With at most four |
|---|---|---|
| catch-up-starves | Its loads made 6 a second of the 20 that it needs. | The node caught up in 4 s. |
| dictionaries-are-repaired-one-at-a-time | The last dictionary took a load after 33 s, and 30 are allowed. | 4 s |
| empty-dictionaries-fill-the-heap | The `create` of 65,536 shards had no answer in 20 s. | It was refused, and the whole script took 8 s. |
| expired-node-stays-up | Its set-up outlasted a credential of 30 s. | It passed. |
| hot-long-value | The load was stopped at 120 s. | The whole script took 22 s. |
| loads-in-many-dictionaries-swamp-a-node | 508 of 512 loads had committed at 270 s, and the heap was never full. | All committed, in 99 s. |
| marks-grow-with-restarts | Its 50 restarts were stopped at 420 s. | 154 s |

## For earlier releases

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
