# A moved original wins the tie and undoes an erasure

**Found by** an independent tester (a model).

**How it shows.** A dictionary with no new code since its last `resume` fails over, and the restore erases a value. The original returns at a new address. `resume --nothing-lost` passes with no call for `--erase-again`, and the value decodes again. With one more code, or at the old address, it is refused. 0.5.0 undoes the erasure too.

**Cause.** By reading: `Rivals.turnOf` looks only in the cluster's own entry, and a moved cluster's earlier entries are its kin. So its old `resume` gets a new, higher turn, and the restore does not count as its successor.

**Fix.** [An erasure is now a list in the witness](../erasure-lists.md), which every copy hides and `resume` commits. It no longer matters to erasures who wins the tie.

**Test.** [Its script](../../verification/known-issues/cases/fixed/moved-original-wins-the-tie-and-undoes-an-erasure.sh).
