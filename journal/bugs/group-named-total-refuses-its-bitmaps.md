# A group that is called Total refuses its bitmaps

**Found by** an independent tester (a model), reading the check for rows of totals.

**Showed as** `bitmap --by campaign` refusing a load's own output, whenever its last row was of a campaign called Total.

**Cause.** The column of groups was checked as one of ids is.

**Fix.** Among groups, such a name is a row of totals only if no other row has one. Among ids it stays refused, as joined reports have several.

**Test.** `GroupSpellingsTest.aGroupThatIsCalledTotalIsNoRowOfTotals`.

**Cost.** A group called Total whose only row is the last still needs `--as-is`.
