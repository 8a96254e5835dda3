# An import under a lost rule brought an erased id back

**Found by** an independent tester (a model), with real processes.

**How it showed.** After its last backup the original was given `--as integer`, loaded `007` as `7`, and erased it. The standby imported that hour's output before its first `resume`, as the manual says, and stored `007`.
The erasure's list has the fingerprint of `7`, so the code decoded. The `alter` that `resume` then asked for made `007` a stray, which can't be erased.

**Cause.** Only `resume` held a restore to its original's rule, but `import` stores values before that.

**Fix.** An import into a restore that is not resumed reads the witness afresh, and is refused while the restore lacks a change of kind (`Resumptions.refuseImportUnderOldRule`). If several histories differ, any kind of theirs but bytes will do, since `import` has no `--old-rule`.

**Not chosen.** At first any lost `alter` refused it. `HoldsAndStopsTest` showed that this was needless for a limit, which changes no spelling.

A list could hit by its codes alone. But after a `resume` with too low a code, or a lost witness, one code may have two strings, and the wrong one would be erased for good.

**Test.** `RivalsTest.aRestoreImportsOnlyUnderItsOriginalsKind`, with a planted bug.

**What is left.** A list knows a value only as it was stored. If a load had an `--as` of its own, the import needs the same, and nothing checks that. The witness also has only each history's last rule. The manual says to give that `--as`, and to repeat the later erasures.
