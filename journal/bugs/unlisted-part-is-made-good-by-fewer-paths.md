# A part that never listed its paths is made good by fewer

**Found by** an independent tester (a model).

**How it shows.** Part 0/2 has two `s3://` paths, and fails before it has listed them, as S3 is away. It is run again with one. That should be refused, but the hour passes for whole, and `bitmap` counts 2 of its 3 users. 0.5.0 does the same.

**Cause.** `StandIn.undoneOf` excuses every retry with the same number of parts, for the sake of a machine that has its files elsewhere, even one with only some of the same paths.

**Fix.** That excuse is gone, under [the rule for retries](../retries-and-fences.md#a-retry-has-every-input).

**Test.** [Its script](../../verification/known-issues/cases/fixed/unlisted-part-is-made-good-by-fewer-paths.sh), and `NotesTest.partsThatNeverListedTheirInputsAreMadeGoodOnlyWithTheirPaths`.
