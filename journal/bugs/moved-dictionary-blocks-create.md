# A dictionary that had moved away blocked `create`

**Found by** an independent tester (a model).

**How it showed.** A cluster's only dictionary was restored and resumed elsewhere, and kept for reads. `create` was refused, and advised a `resume` that would have stopped the cluster in use.

**Cause.** While no dictionary is open, `create` asks that one be resumed first, if any can be.

**Fix.** One that goes on in another cluster counts as [one that can't be resumed](unresumable-dictionary-blocks-create.md).

**Test.** `RivalsTest.aClusterWhoseOnlyDictionaryHasMovedAwayCanCreateAnother`.

**Cost.** The new dictionary starts stopped, and needs `resume DICT --after 0`.
