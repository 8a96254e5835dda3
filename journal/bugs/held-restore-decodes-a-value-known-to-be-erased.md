# A held restore decodes a value that is known to be erased

**Found by** an independent tester (a model).

**How it shows.** A standby on the same witness has a restore that is not yet resumed. The original erases a value. The standby refuses `resume` for that erasure, and still decodes the value, though [no erased value should decode](../../docs/erasing.md#what-remains) until then.

**Cause.** `WitnessKeeper.lackingErasures` takes only stopped dictionaries, and `newestErasure` there leaves out the original of a fresh restore.

**Fix.** It is open. None has been tried.

**Test.** [Its script](../../verification/known-issues/cases/held-restore-decodes-a-value-known-to-be-erased.sh) expects the fault.
