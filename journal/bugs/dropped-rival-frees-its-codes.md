# A rival's drop let `resume` confirm a code that it had given

**Found by** an independent tester (a model), on real processes.

**How it showed.** A standby took over. One more load committed at the original, and was never confirmed. The standby gave its code to `bob`, and later dropped the dictionary, or replaced it. `resume --after` at the original then confirmed the same code for `ann`.

**Cause.** `Rivals` took a fork for final only while the rival was live. The drop was meant as the operator's word that nobody kept the rival's codes, and the refusal even advised it. Moving the rival's record out of the witness did the same. `claims.pml` had this as a limit, and so searched no run with it.

**Fix.** A fork is final whenever the rival's record reaches the code, or the record that could tell is gone. The refusal now names [a way on that keeps every confirmed version](../known-codes.md).

**Test.** `KnownCodesTest.notOnceTheStandbyHasDroppedIt` and `norOnceItsRecordHasBeenMovedAway`. `TakeoverStormTest` catches the planted bug at its second seed, and `claims.pml` without `dropped_forks` has a violation.

**Cost.** If a rehearsal is resumed on the real witness and loaded into while the original loads, the original needs a backup and a restore. A drop and a `resume` used to do.
