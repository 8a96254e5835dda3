# A repeated resume ended a hold

**Found by** an independent tester (a model). Case: `repeated-resume-ends-a-hold`.

**How it showed.** The second `resume --after --old-rule` of a stopped restore ended the hold that the first had kept.

**Cause.** The rule counted as lost until the hold ended, so the repeat looked like a new word.

**Fix.** The first gives the rule up for good.

**Test.** `HoldsAndStopsTest.aRepeatedResumeUnderTheOldRuleLeavesTheHoldToo`.

**Cost.** It needs format level 5.
