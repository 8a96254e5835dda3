# Ending a hold gave up the witness

**Found by** an independent tester (a model). Case: `resume-of-an-import-gives-up-the-witness`.

**How it showed.** `resume --after` at the end of a move-in, with the share unmounted, adopted the mount point and stopped every other dictionary.

**Cause.** Any `--after` counted as the word on a missing witness.

**Fix.** A resume of a dictionary that is only held waits for the witness, as does the repeat of an earlier one. `--nothing-lost` still gives it up.

**Test.** `HoldsAndStopsTest.neitherTheEndOfAHoldNorItsRepeatGivesUpTheWitness`.

**Cost.** None.
