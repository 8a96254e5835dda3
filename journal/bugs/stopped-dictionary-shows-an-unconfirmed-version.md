# A stopped dictionary showed an unconfirmed version

**Found by** [a second reader](loosened-tests.md#the-witness-leases-and-zones) (a model).

**How it showed.** A version committed, the witness never got it, and the dictionary stopped. A reader who named that version, or `Load.base()`, then got a code that a standby or older disks could give to another string.

**Cause.** The leader passed every version of a stopped dictionary unless it knew of a fork. It also noted a rival's fork only once the proposal of its stop had returned.

**Fix.** A stopped dictionary shows a version only if the witness has it or one that follows from it, or the catalog has noted it as witnessed. The note alone would not do, since disks may go back to between a commit and its note.
A restore that has not been resumed has only its backup's codes, and shows all. A question for the rule is still answered, since `alter` needs that before a `resume`. Forks are noted before a stop is proposed.

**Test.** `UnwitnessedVersionTest.soDoesADictionaryThatIsStoppedForAnothersLoss`, and `aStoppedOneShowsAVersionThatTheWitnessHasGoneBeyond` for the other side.
The gap between a rival's stop and its fork has no test. The new rule refuses that version whether or not the fork is known.
