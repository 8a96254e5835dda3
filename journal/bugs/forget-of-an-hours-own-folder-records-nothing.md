# `forget` of an hour's own folder recorded nothing

**Found by** an independent tester (a model).

**How it showed.** It exited with 0, and a retry brought the hour back.

**Cause.** It knew a deleted folder only from a manifest above.

**Fix.** It makes the folder again, with a log, if outputs lie beside it. Otherwise it fails.

**Test.** `FloorsTest.aForgottenHourComesBackOnlyWithOverwrite`.

**Cost.** The folder stays.
