# A late run undoes a later command

Cases: retry-of-killed-load-undoes-restatement, retry-of-uncommitted-load-undoes-restatement, late-part-undoes-restatement, retry-of-finished-load-deletes-late-file,
late-rerun-without-id-undoes-restatement, retry-brings-back-a-forgotten-hour, idle-part-blocks-restated-folder, idle-part-deletes-restated-hour.

**Found by** an independent tester (a model), reading the code.

**Showed as** a restated hour of 1,000 users that counted 5,000 or 1,000,000 after the retry that exit status 3 asks for, and a late file that a replay deleted.

**Cause.** A folder remembered only that a finished manifest with files had been restated, and had no order of its jobs.

**Fix.** Two things are now stored.

- A load that is restated, overwritten or forgotten leaves a tombstone (`Withdrawal`), for its claims and idle parts too. It has the inputs' fingerprints, by which a load with no id is known.
- Each job has a `Standing`: the unfinished jobs that its first run found, and whether it restates. `Seniority` reads the order from those. Others are withdrawn before the manifest is written, so a replay knows that all whom it finds came later.

Versions alone can't order loads: one that failed commits after its restatement, and a replay with no id commits again. They decide only where the folder has no word, as for older releases' jobs.
A counter in each manifest would have had every load read all heads before its first claim, and clocks differ between machines.

A claim with no names doesn't say which partitions it was for. A restatement takes it only if that replaces all of `--out`. Otherwise the claim stays, its retry is refused, and someone must `forget` it.

**Test.** `UnfinishedTest`, `RestatingTest`, and `LateRunsTest`, which holds random failures, kills, parts, retries and `forget` against the order in which commands were first issued.
It and `SequencesTest` found five faults in the first form of the fix:

| Found | Cure |
|---|---|
| A restatement of the top folder buried a failed load that was meant for a partition | Only where no job has files elsewhere |
| A replay with no id made an early job look later | The standing keeps the first version |
| A restatement with no id, killed before its manifest, was refused by its victim's tombstone | Rows of its own claim don't count as revived, once that has reached the commit |
| A replay with no id, killed, lost its standing | The manifest that it repeats goes after its own is there |
| A replay's claim seemed to follow the jobs that came after its first run | The claim takes the manifest's standing |

**Cost.** A small file for each withdrawn load, expired days included, as nothing tells those from withdrawn ones. One more listing of `--out` at the start. New optional fields in claims and manifests.
Writing forgotten files again needs `--overwrite`. A load with no id whose claim was forgotten before it had listed its files is a new command when it is run again, unless a restatement had followed it.

**No fix** for a run that is killed before its first claim, or that can't write one. It has not yet called the cluster either, so nothing anywhere differs from a story in which it was never started. There its retry is the first
run of a new restatement, which must be done (`TwinsTest`). The claim is the first thing that a command writes. Only the scheduler knows that there was an earlier try.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
