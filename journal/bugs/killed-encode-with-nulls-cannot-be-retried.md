# The retry of an `encode --missing null` was refused with no way on

**Found by** an independent tester (a model). 0.5.0 has it too.

**How it showed.** It was killed while it published, and a load then committed. Each retry was said to have other input.

**Cause.** Misses depend on the version, so that is in each file's fingerprint, and the retry took the latest.

**Fix.** The refusal names the `--version` that finishes it. Taking that version unasked would give a late file nulls for ids that have codes.

**Test.** `NotesTest.aRefusedEncodeIsToldTheVersionThatItsFilesHave`.
