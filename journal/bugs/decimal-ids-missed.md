# decimal-ids-missed

Found by an independent tester (a model), reading the code.

**How it showed.** In Spark, ids from 2^53 in a decimal column of scale 1 to 6 got null codes, though the command loads them from the same file.

**Cause.** The cast to text kept the zeros after the point, and the rule for integers takes such a text for a float that may have lost digits.

**Fix.** `DataFrames.cast` trims those zeros, as the command does.

**Test.** `SpellingChecks.aLargeDecimalIsExactAtAnyScale`.

**Cost.** Two trims for each row of such a column.
