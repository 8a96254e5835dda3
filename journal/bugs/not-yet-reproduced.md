# Suspicions that have not been reproduced

From independent testers and from those who wrote the fixes (all models). Each was read from the code, or seen once by hand. None has a test that shows it.

## Losses and wrong answers

- A lost `alter` can be repeated only after `resume`. A scheduled load in between runs under the old rule, and could store second spellings.
- A finished `encode`, run again, brought back a forgotten day (seen once).

## Crashes, hangs and untrue signals

- `create` counts only the nodes that are there. Hundreds of busy dictionaries, a smaller node that joins later or a drain can still fill a heap, and so can one shard's new strings from many hundreds of writers.
- A caller at just over 8 KiB a second can slow loads on a small node. The gateway can't tell that a JSON caller has gone.
- A reader that may not share its survey could read a whole upgraded dictionary at each `encode` that misses.
- Voters keep about 80 bytes a version.
- A first-release cluster with a moved voter waited for `give-up` after the upgrade (seen once, before [a fix](move-in-a-full-stop-needs-give-up.md) that may cover it).
- After a restore of `catalog/` alone, with replicas moved since the backup, reads of surviving versions failed for about 30 s (seen once, on overloaded cores). In `AfterRestoresTest` they take under a second.
- After frozen, full and dead disks, [a recovery took 56 s](../promises-checked.md#finds) (seen once). In 120 simulated rounds of those faults none took 3 s, and `MixedDiskFaultsTest` keeps 18 of them.
- The claim of a refused job over a growing folder is not cleared by loading a copy with an id, and forgetting it blocks that job (seen once).
- With one replica, `resume` can take about 20 s after a restore, and meanwhile advises restarts that are not needed.
- Two killed nightly globs in a row may leave a claim that the next good night doesn't clear.
- A paused twin of a writer failed on a missing `.tmp` file, and blamed `--out` (seen once). Its rerun worked.
- A failed `encode` of a folder with partitions can keep readers refused after its day is restated and its other files are encoded (seen once).

## Since the witness and revisions

From independent testers (models) and from reading. None has a script with a control.

- A witness whose every round takes over 1.5 s may block `create` and `resume`.
- `forget` of a deleted partition that was its own `--out` records nothing, so a retry brings it back. A run at revision 1 into a new subfolder of a restated folder is accepted. Each was seen once.
- `restore --version` and then `resume --after` may retire codes that the rule lists as strays, so that `encode` fails.
- A voter may fail to replay its log if an entry needs a sealed file that it has lost, and that the others have since deleted.

## Erasing, credentials and backups

- A worker doesn't know a node's `data/` or `catalog/` that lies under its root by itself, and is linked to from the node's folder.
- An expired credential fails Flight's handshake, and so gets `UNAVAILABLE` (seen once).
- On a file system with no hard links, two backups to one folder might both exit with 0.
- An `alter` by 0.5.0 drops a rule's locked strays, so the new release must repeat it.

## A seed that fails by the model's mistake

At ec889cdb and 34f53c4b, seed 9002141 of `OverlappingRunsTest.whileAnEarlierReleasesOutputIsAdopted` fails SERIAL. The suite doesn't run it.
An adopted load's partition is restated by itself. A rerun of that load, with `--append` and a late file, then exits with 0, while revision 4 empties the id. So the empty read is right.
But `Promises.passesOver` takes a run for a rerun only if its `--append` is the same too. The seed passes once it compares only `--out`, id and revision.
That change has been made. It accepts more orders of commands, and the writer has always passed over such a partition for any rerun.

Once, in a whole run of the suite, `StatusPageTest` waited three minutes for a real cluster's page to show its dictionary. It passed in the run before, and alone afterwards. What the page showed was not kept.
