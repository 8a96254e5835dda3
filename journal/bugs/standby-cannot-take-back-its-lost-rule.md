# A standby can't repeat a lost alter once an id is erased

- **Found by** an independent tester (a model).
- **How it showed.** The original was given `--as uuid`, erased an id, and was lost. The standby held that id in a spelling of its own, so its `alter` was refused, and only `--old-rule` was left. An id then got a second code.
- **Cause.** The audit read the hidden string, but the step that locks such ids' spellings used an ordinary decode, and got a null.
- **Fix.** It reads as the audit does. The same refusal had met an erased id that was imported before the lost `alter`, which now passes too.
- **Test.** `ValueErasuresTest.aLostAlterPassesThoughAnErasedIdIsInASpellingOfItsOwnHere`, and `RespelledErasuresTest.anImportBeforeTheLostAlterNeitherShowsTheIdNorGivesItASecondCode`.
- **Cost.** The rule keeps that id's spelling, locked by a digest of the id, as it does if the erasure comes just after the `alter`.
