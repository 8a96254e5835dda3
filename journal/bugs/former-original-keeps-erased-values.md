# A former original keeps erased values

**Found by** an independent tester (a model), who followed the manual's recipe for a switch-over and back.

**How it showed.** The original was dropped, and restored as the new standby. Every value that was erased from then on stayed on that cluster's disks, and `status` said only that a purge of 0 MB was due.

**Cause.** The takeover had stopped the original. The files of a stopped dictionary outlast its drop until some dictionary takes loads, since until then the newest catalog can be put back. In a standby region none ever does.

| Option | |
|---|---|
| Don't record the drop as one of a stopped dictionary, if it has a rival | The witness's rules go by that flag too, and a dictionary can have both a rival and lost versions. |
| Delete once any dictionary is not stopped | A restore of an old backup would then destroy the lost versions' only strings. `HoldsAndStopsTest` forbids that. |
| **Delete once a finished restore of the same origin has all of its known codes** | The files then have no string that the backup lacks, unless a `resume` has retired its code. |

**Test.** `StandbyTest.anOriginalThatBecomesTheStandbyKeepsNoErasedValue`, with a planted bug.

**A wrong guess.** At first a stopped restore counted too, until a second reader (a model) saw that. In an old catalog, the drop of an original beside its whole copy then deleted files that the newest catalog needed. `HoldsAndStopsTest.norDoesAWholeCopyThatIsStoppedToo` has the case, with a planted bug.

## With two dictionaries

The same tester switched two dictionaries back, one after the other. The first restore exited with 0, but it was born stopped, since the other original was still there and stopped. It could not catch up, and it blocked the second restore.

| Option | |
|---|---|
| Let the restore start as a normal copy | A takeover can hide that the catalog is also an old one: a loss stops nothing more once all is stopped. One dictionary that is not stopped keeps a catalog from being put aside, so the newest folders could no longer be put back, without any operator's word. |
| **Refuse it, if every dictionary has been taken over** | The message names those to drop. To keep them, the operator creates another dictionary and resumes it, which is that word. |

If some dictionary can't be resumed for another reason, or the witness is missing, a restore is still born stopped, since those drops would not help it.

**Test.** `StandbyTest.aSwitchBackIsRefusedUntilEveryFormerOriginalIsDropped`.
