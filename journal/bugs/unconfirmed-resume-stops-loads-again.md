# A `resume` that was never confirmed stops loads again

It is open. The stop is needless, but nothing is lost and no answer is wrong.

- **Found by:** seed 6 of `HistoriesTest.norDoThoseOnTwoSidesOfAVoterThatRunsTwice`, at aa266f57, after the fixes since 0.7.0 had made it another run.
- **Shows as:** The witness fails just after a `resume` is logged, and the leader keeps that as its milestone. It goes down, another voter goes back to an old disk, and a fence leaves the entry behind. The operator resumes again, and loads go on. When the first leader returns, every dictionary stops.
- **Cause:** Nodes are told a milestone before the witness has it. One that lists [a `resume` which the catalog lacks](abandoned-resume-forgives-a-later-one.md) is forgiven only by a `resume` that the leader takes after hearing of it. `Milestones` and `Sightings` are as in 1fa92428, where the script has not been run.
- **Meanwhile:** Run `resume --after` again, with that node running.
- **Test:** `AbsentFromAResumeTest.norIfItRemembersOnlyAResumeThatWasNeverConfirmed`, which is expected to fail. `HistoriesTest.norOnTheSeedOfAnOpenBug` expects that one message on that seed, as a second reader asked, and the other test has a ninth seed in its place. Once a change makes seed 6 another run, put it back.
- **The likely fix, not tried:** List a resumption in the milestone only once the witness has it. It belongs with that of [a dropped dictionary's `resume`](dropped-dictionarys-resume-stops-loads-again.md).
