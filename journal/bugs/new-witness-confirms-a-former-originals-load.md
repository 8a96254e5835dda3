# A new witness confirmed a former original's load

**Found by** an independent tester (a model), on real processes.

**How it showed.** A standby took over, and confirmed a code that an unconfirmed load of the original had too. Both clusters got a new witness. `resume --after` at the original confirmed that load.

**Cause.** With no record of its own in the witness, `Rivals` took the catalog's head for confirmed.

The same mistake had a second form, which no tester had met. If the original took the new witness first, no rival was in sight, and the `resume` of any other dictionary wrote the unconfirmed head there.

**Fix.** With no record, the catalog's own note of the last confirmed version counts. And a dictionary that was stopped for a rival has a final fork at its first unconfirmed code, unless the witness still shows that rival's record.
`resume --nothing-lost` passes over such a dictionary, where it used to refuse the whole cluster.

**Test.** `KnownCodesTest.norOnANewWitness`, `norBeforeTheStandbyHasWrittenThere` and `norIfTheOriginalNeverHeardOfTheTakeover`. `TakeoverStormTest` catches the first planted bug, and the second test the other.

**Cost.** None in use. On a new witness an original with an unconfirmed load is restored, even if its rival gave no code.

**What is left.** An original that never heard of the takeover, and takes an empty witness before its successor does, has no way to know. The manual now moves a witness by copying it, and has the cluster that takes loads go first after a loss.
