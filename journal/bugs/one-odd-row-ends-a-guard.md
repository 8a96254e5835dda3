# Junk ids ended a guard on spellings for good

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After one id such as `1x2y`, `NULL` and `0042` got codes among integers. After one with a control byte, e-mail addresses got second codes in
capitals. After a first fix it took about 25 such ids, in a dictionary of any size.

**Cause:** A few values were taken to show that the ids are in base 62, or raw bytes.

**Fix:** The excuse needs two things. `Variety` gives such values a level by their hash, and every level must be there at one length: about 25 distinct codes
or 6 binary values. And a `Census` of 320 bits estimates how many there are of any length, which must be a 32nd of the dictionary's strings. Of ids in base 62, a
tenth or more have a digit before a letter. Both add up as sets, so the verdict doesn't depend on how rows are split. The census is stored as the text of a
spelling, which the third release passes over.

**Test:** `RulingTest`: `oneOddIdEndsNoGuard`, `idsOfAnotherSortEndAGuardOnlyOnceTheyAreCommon` and `aCensusIsOneSpellingHoweverTheValuesCame`.
`RuleTest.aHundredJunkIdsEndNoGuard`.

**Cost:** With no kind, a hash for each row that is a word, a code, hex or raw bytes. Not measured. A very small first load of digests may be asked about once, and so
may a dictionary in which such ids are real but under 3%. Junk above that share is taken for ids: some line must part it from a column that has both sorts.
That has no fix, since the two have the same bytes: of ids in base 62, a tenth may be all that look it, and the census is good to within a third.
