# `forget` after `rm hour/*` did nothing

**Found by** an independent tester (a model).

**How it showed.** Readers still refused, and the rerun that they advised brought the rows back.

**Cause.** It looked only at manifests, which had gone too.

**Fix.** It goes by the log.

**Test.** `FloorsTest.aForgottenHourComesBackOnlyWithOverwrite`.

**Cost.** None.
