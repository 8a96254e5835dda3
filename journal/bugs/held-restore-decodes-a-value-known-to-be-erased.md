# A held restore decodes a value that is known to be erased

**Found by** an independent tester (a model).

**How it shows.** A standby on the same witness has a restore that is not yet resumed. The original erases a value. The standby refuses `resume` for that erasure, and still decodes the value, though [no erased value should decode](../../docs/erasing.md#what-remains) until then.

**Cause.** `WitnessKeeper.lackingErasures` takes only stopped dictionaries, and `newestErasure` there leaves out the original of a fresh restore.

**Fix.** [An erasure is now a list in the witness](../erasure-lists.md), which every copy hides and `resume` commits.

**Test.** `LostErasuresTest.aStandbyHidesItsOriginalsErasureWithinALease`, and [its script](../../verification/known-issues/cases/fixed/held-restore-decodes-a-value-known-to-be-erased.sh).
