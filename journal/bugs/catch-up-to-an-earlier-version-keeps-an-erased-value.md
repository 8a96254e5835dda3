# A catch-up to an earlier version kept an erased value

**Found by** an independent tester (a model).

**How it showed.** A copy on another witness had version 1. The backup then gained version 2, and an erasure as version 3. `restore --version 2` caught up, and the value still decoded.

**Cause.** A catch-up skipped the check for erasures after its version, and it rewrites nothing that the copy has.

**Fix.** Such a catch-up is refused before it changes anything.

**Test.** `StandbyTest.itCatchesUpWithNoVersionFromBeforeAnErasure`.

**Cost.** It is refused even if the copy already lacks or hides those values.
