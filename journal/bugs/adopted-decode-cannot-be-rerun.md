# An adopted `decode` was refused for an untrue reason

**Found by** an independent tester (a model). 0.5.0 has it too.

**How it showed.** A `decode` or `mark` of 0.4.0, run again after `adopt` on the same bytes, was said to lack its input.

**Cause.** 0.4.0 mixed a digest of the command's PATHs into each input's fingerprint, and later releases don't.

**Fix.** The refusal says that the record can't be compared, and the changelog has the step: give the next `--revision`. A replay would need 0.4.0's digest to be kept for good.

**Test.** `AdoptionTest.anAdoptedDecodeIsNotSaidToHaveHadOtherInput`.
