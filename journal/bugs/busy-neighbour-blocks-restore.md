# A busy neighbour blocks a restore

**Found by** an independent tester (a model).

**How it shows.** In a cluster 150 ms from its witness, `restore` or its `resume` fails while an unrelated cluster there commits steadily.

**Cause.** Both must read every cluster's entry for later codes and erasures, and each is replaced before it is read.

**Fix.** Each cluster now has [one record](../fence.md) under a name that stays, so one read always finds it.

**Test.** [Its script](../../verification/known-issues/cases/fixed/busy-neighbour-blocks-restore.sh), and `RivalsTest.aBusyNeighbourThatIsNoRivalHoldsNothingUp`.
