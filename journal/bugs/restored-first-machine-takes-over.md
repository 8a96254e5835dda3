# A former only voter unseated a running majority

**Found by** an independent tester (a model), reading the code. Cases: `restored-first-machine-takes-over`.

**How it showed.** One machine was restored from before the cluster grew. It led at once, and gave a confirmed code again.

**Cause.** A roster of one needed no answer from anybody.

**Fix.** An only voter listens for 1.2 s after its start, and asks whoever has called. Should nobody reach it, it still stops loads if its log is a copy.

**Test.** `StrangersTest.aFormerOnlyVoterFollowsTheLeaderThatCallsIt`.

**Cost.** An only voter restarts up to 1.2 s later, except under `cluster start`.

## Out of reach at its start

**Found by** a second tester (a model), who kept the later voters out of its reach for its first seconds.

**How it showed.** Once they heard it, they followed its catalog for as long as it ran. Later dictionaries were not found, and `status` offered to delete their files, which held confirmed strings.

**Cause.** Its election gave it the latest term, so the later voters took its roster for the newest, and stood no more. And the advice trusted a catalog that it had itself just called old.

**Fix.**

- No message advises deleting a dictionary's files or emptying a folder. `verify`, which two of them named as the test, knows only the dictionaries of the catalog that runs. They now say to move the files away, and keep them.
- An only voter whose dictionaries are all stopped asks those who have called it. If most voters of a larger roster run with commits that it lacks, it stops and shuts its gate (`Abdication`). The others already disregard a forked log that is shut.

The rule only takes a voter away, and no rule for votes or logs has changed. It doesn't apply to a catalog that has had a `resume` which they lack, and [would otherwise undo](resumed-only-voter-gives-way.md).

**Test.** `GrownClusterTest`.

**Cost.** Until it gives way, which takes about a second, callers may still be told that a later dictionary doesn't exist. If the restore doesn't show and it has committed something alone, its node tells the later voters, and their loads wait for `resume`.
It doesn't give way to later voters that have restarted, since those look just like voters that an operator has left behind. Loads then stay stopped, as after any restore. To go on with the later voters, start it with all of the seeds and no `catalog/`, and run `give-up` for it.

## A `resume` in the backup

At first any `resume` kept the machine in the lead, even one that the later voters had too. Now the command names an entry of its leader's term, and the catalog keeps the last. Whoever has committed that entry is of the history
that was chosen. `Terms.mayHold` would not do for this, since it says yes of an entry that is older than the terms that it keeps. A `resume` of format 3 names no entry, and counts as one that they lack.
`GrownClusterTest.aResumeFromBeforeTheBackupDoesNotKeepItInTheLead` and `unlessAnotherHasFollowedTheRestore` test it.
