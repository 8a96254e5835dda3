# A busy neighbour blocks a restore

**Found by** an independent tester (a model).

**How it shows.** In a cluster 150 ms from its witness, `restore` or its `resume` fails while an unrelated cluster there commits steadily.

**Cause.** Both must read every cluster's entry for later codes and erasures, and each is replaced before it is read.

**Fix.** None has been tried. Passing over it would be wrong: it may be the original, which has no flag before it has seen a restore.

**Test.** [Its script](../../verification/known-issues/cases/busy-neighbour-blocks-restore.sh) expects the fault.
