# `drop` forgets an erasure that only the nodes knew

**Found by** an independent tester (a model).

**How it shows.** With `--witness none`, the only voter's disk goes back to before an erasure. The other nodes tell of it, and `resume` is refused. After `drop`, an older backup is restored with no call for `--erase-again`, and the value decodes.

**Cause.** By reading: `Dropped` keeps the time of the rule's last erasure, and not the later one that `ErasureLost` noted in the closure.

**Fix.** It is open. None has been tried.

**Test.** [Its script](../../verification/known-issues/cases/drop-forgets-an-erasure-that-only-nodes-knew.sh) expects the fault.
