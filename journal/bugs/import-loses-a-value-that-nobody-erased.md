# An import loses a value that nobody erased

- **Found by** an independent tester (a model), who saw that a test had been changed to allow it.
- **How it showed.** `bob`, code 2, was erased. An older restore imported (`eve`, 2) with status 0, and `eve` decoded to null for good.
- **Cause.** To reach other spellings, a list hit an imported code whatever its value was.
- **Fix.** A list hits only its own values, in the spellings that it carries. An import into a restore asks the leader for the erased codes above its size, and has it check each pair that has one. The leader keeps the digests, so a client can't try guesses against them in bulk.
- **Test.** `ValueErasuresTest.anImportThatPairsAnErasedCodeWithAnotherValueIsRefused`. `LostErasuresTest.aListHitsNoOtherStringThatHasItsCode` imports the other string again, as it once did, but before the erasure, since afterwards that is refused.
- **Cost.** An import into a restore has the leader read the lacked lists once, or twice if a pair has an erased code. An import that lacks its loads' `--as` is now refused for an erased id, where it used to pass.
