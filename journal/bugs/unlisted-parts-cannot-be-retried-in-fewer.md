# Parts that never listed their paths can't be retried in fewer

**Found by** an independent tester (a model).

**How it shows.** Four parts with a path each fail before they have listed it, as S3 is away. Two parts that have all four paths between them are both refused, and readers wait. A retry in one part passes. 0.5.0 takes both loads, but its readers wait too.

**Cause.** `StandIn.undoneOf` holds each new part alone to the paths of the old parts that it ends. Only listings are pooled.

**Fix.** It is open. None has been tried.

**Test.** [Its script](../../verification/known-issues/cases/unlisted-parts-cannot-be-retried-in-fewer.sh) expects the fault.
