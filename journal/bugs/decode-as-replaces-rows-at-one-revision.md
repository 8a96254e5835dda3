# Another `--as` passed for a retry of `decode`

**Found by** an independent tester (a model).

**How it showed.** An audience lost half of its rows at the same revision.

**Cause.** `--as` was not in its fingerprint.

**Fix.** It is, where it is given.

**Test.** `RestatedTablesTest.anAudienceOfOtherSpellingsIsNoRetry`.

**Cost.** Such an audience of 0.5.0 needs the next revision to be run again.
