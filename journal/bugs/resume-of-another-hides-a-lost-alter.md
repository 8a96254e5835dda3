# After one dictionary's `resume`, `--nothing-lost` overlooks another's lost `alter`

**Found by** an independent tester (a model), reading the code, and then reproduced on real processes. **Open.**

**How it shows.** The voters' `catalog/` is restored from before `alter b --max-new 2`, or one of `--max-invalid`. `resume --nothing-lost` is refused, and says to resume each dictionary with `--after` and to repeat each lost `alter`. After `resume a --after 100`, the same command exits with 0, and `b` takes loads under its old limits: one of 5 new values commits. Without the `resume` of `a` it stays refused. So it does after a lost `alter --null`, which commits a version. No code is lost or given twice.

**Cause.** Such an `alter` commits no version, so its only trace is the nodes' milestone, which is one digest of all dictionaries. Any dictionary's `resume` forgives that milestone (`Milestones.isResumedSince`), and nodes then replace it. `Witnesses.refuseIfChangesAreLost` has nothing left to go by.

**Not fixed.** It was reproduced after the servers' source had been frozen for the last fault check, and no fix was tried. The catalog could keep, with each stopped dictionary, that a change was lost.

**Meanwhile.** Once `--nothing-lost` has been refused, repeat each lost `alter` before any load. `alter DICT` alone shows the rule.

**Test.** `OldCatalogTest.norOnceAnotherDictionaryHasBeenResumed` is expected to fail.
