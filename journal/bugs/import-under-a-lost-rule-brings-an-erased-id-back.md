# An import under a lost rule brought an erased id back

**Found by** an independent tester (a model), with real processes.

**How it showed.** After its last backup the original was given `--as integer`, loaded `007` as `7`, and erased it. The standby imported that hour's output before its first `resume`, as the manual says, and stored `007`.
The erasure's list has the fingerprint of `7`, so the code decoded. The `alter` that `resume` then asked for made `007` a stray, which can't be erased.

**Cause.** Only `resume` held a restore to its original's rule, but `import` stores values before that.

**Fix.** An import into a restore that is not resumed reads the witness afresh, and is refused while the restore lacks a rule (`Resumptions.refuseImportUnderOldRule`). If several histories differ, any one of their rules will do, since `import` has no `--old-rule`.

**Not chosen.** A list could hit by its codes alone. But after a `resume` with too low a code, or a lost witness, one code may have two strings, and the wrong one would be erased for good.

**Test.** `RivalsTest.aRestoreImportsOnlyUnderItsOriginalsRule`, with a planted bug.

**What is left.** A list knows a value only as it was stored. If a load had an `--as` of its own, the import needs the same, and nothing checks that. The manual says so, and to repeat the later erasures.
