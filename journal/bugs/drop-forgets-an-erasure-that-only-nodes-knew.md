# `drop` forgets an erasure that only the nodes knew

**Found by** an independent tester (a model).

**How it shows.** With `--witness none`, the only voter's disk goes back to before an erasure. The other nodes tell of it, and `resume` is refused. After `drop`, an older backup is restored with no call for `--erase-again`, and the value decodes.

**Cause.** By reading: `Dropped` keeps the time of the rule's last erasure, and not the later one that `ErasureLost` noted in the closure.

**Fix.** [Every cluster has a witness](../witness.md#every-cluster-has-one), with [the erasure's list](../erasure-lists.md). If that is lost too, the catalog keeps the list's id through a drop.

**Test.** `RememberedErasuresTest.aDropDoesNotForgetIt`, and [its script](../../verification/known-issues/cases/fixed/drop-forgets-an-erasure-that-only-nodes-knew.sh), which now names a witness.
