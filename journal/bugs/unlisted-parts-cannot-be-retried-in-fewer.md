# Parts that never listed their paths can't be retried in fewer

**Found by** an independent tester (a model).

**How it shows.** Four parts with a path each fail before they have listed it, as S3 is away. Two parts that have all four paths between them are both refused, and readers wait. A retry in one part passes. 0.5.0 takes both loads, but its readers wait too.

**Cause.** `StandIn.undoneOf` holds each new part alone to the paths of the old parts that it ends. Only listings are pooled.

**Now a limit.** Under [the rule for retries](../retries-and-fences.md#a-retry-has-every-input), another number of parts always takes the next revision, and the refusal says so.

**Test.** `NotesTest.partsThatNeverListedTheirInputsAreMadeGoodOnlyWithTheirPaths` pins the refusal and the way on.
