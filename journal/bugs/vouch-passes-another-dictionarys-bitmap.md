# A vouch passed the codes of another dictionary's bitmap

**Found by:** an independent tester (a model).

**How it showed:** `permacode_vouch` with the wrong name, over `explode(permacode_codes(bitmap))` of a marked bitmap, decoded to other people. The same vouch for a column of codes was refused.

**Cause:** Only the walk for sets went on behind a listing or a narrowing cast. A lookup's walk ended there, so no mark could disprove the user's word.

**Fix:** A lookup's walk goes on there too. The break stays, so what it finds can refuse codes, and never verifies them.

**Options:** Using the walk for sets as it is would have verified codes behind a `CASE` or a scalar subquery, and the list of what is allowed must not grow to mend a wrong answer.

**Test:** `MergeChecks.aVouchForABitmapsCodesGoesByItsMark`.

**Cost:** Such a vouch reads the footers of the bitmaps' files. That was not timed.
