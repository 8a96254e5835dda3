# A voter that was given up answered from behind a cut

**Found by** an independent tester (a model). Case: `given-up-voter-answers-from-behind-a-cut`.

**How it showed.** It served the abandoned version under a number that the resumed history had used again.

**Cause.** The witness keeps abandoned eras, so the version counted as seen.

**Fix.** A voter shows no version at or after a resume that the witness has and it lacks. While it sees no leader it looks every second. That second remains, as does a voter that is cut off from the witness too: it can't tell this from an outage, in which pinned reads are promised.

**Test.** `UnwitnessedVersionTest.aVoterThatWasGivenUpBehindACutShowsNoVersionThatWasGivenUp`.

**Cost.** A listing a second from each voter that has no leader.
