# `forget --id` ended nothing once the id's manifest had gone

**Found by** an independent tester (a model).

**How it showed.** An hour of a shared folder expired by age, with its manifest. `forget DIR --id X` exited with 0, and a retry brought the rows back.

**Cause.** It looked for the id only in manifests, notes and the log's last entry.

**Fix.** Without a manifest it reads the whole log. If the log's start has expired too, it fails.

**Test.** `FloorsTest.anIdIsForgottenThoughItsManifestWentWithItsFiles` and `anIdWhoseLogEntryHasExpiredTooIsNotTakenForForgotten`.
