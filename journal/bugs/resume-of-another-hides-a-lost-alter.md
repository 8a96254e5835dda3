# After one dictionary's `resume`, `--nothing-lost` overlooked another's lost `alter`

**Found by** an independent tester (a model), reading the code, and then reproduced on real processes.

**How it showed.** The voters' `catalog/` was restored from before `alter b --max-new 2`. `resume --nothing-lost` was refused, but passed after `resume a --after 100`, and `b` took loads under its old limits.

**Cause.** The only trace of such an `alter` was the nodes' milestone, one digest of all dictionaries, which any dictionary's `resume` forgave.

**Fix.** [Each stopped dictionary keeps the rule that it has lost](../lost-rules.md).

**Test.** `OldCatalogTest.norOnceAnotherDictionaryHasBeenResumed`, `LostRuleTest`.
