# Copies elected a leader that knew nothing of copies

**Found by** an independent tester (a model), reading the fix of [restored voters](restored-cluster-gives-codes-again.md). Case: `old-leader-drops-the-doubt`.

**How it showed.** Two voters were restored during a rolling upgrade, and elected the third, which ran the earlier release. Loads went on, and a confirmed code was given again.

**Cause.** It is the leader that stops the dictionaries, and that one passed over the voters' doubt.

**Fix.** A voter that has doubts votes for no earlier release.

**Test.** `LossWarningTest`.

**Cost.** If that voter has the best log, there is no leader until it is upgraded. `status` says so.
