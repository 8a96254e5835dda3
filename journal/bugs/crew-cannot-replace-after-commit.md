# A crew could not replace a contribution after the commit

**Found by:** an independent tester (a model), reading the fix for `crew-confirmed-without-its-strings`. It was never released.

**How it showed:** Another run committed the same id and strings, and `commit(crew)` failed, since the crew's task had ended.

**Cause:** The crew was asked to deliver with a committed ticket, which `contribute` refused.

**Fix:** `contribute` takes such a ticket. The contribution only looks its strings up in that version.

**Test:** `RuleTest.aContributionThatIsLostAfterAnotherRunsCommitIsReplacedAndChecked`. `CrewTest` no longer expects the refusal.

**Cost:** None.
