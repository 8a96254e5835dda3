# Cents were loaded as ids

**Found by:** an independent tester (a model).

**How it showed:** With `--no-header --column 2`, rows such as `2024-01-05;100001;12,50` were cut at the comma, and 1,000 ids got the 4 codes of their cents.

**Cause:** Only the chosen cell was searched for other delimiters.

**Fix:** With no header and no `--delimiter`, a table with commas is refused if another delimiter also cuts every row into equally many cells, enough to have the column. Refusing whenever most rows have a semicolon would have stopped Spark's usual files, which have no header and often a browser's name.

**Test:** `MisreadingTest.decimalCommasAreNotTakenForDelimiters` and `semicolonsThatMakeNoTableAreText`.

**Cost:** A file that really fits both needs `--delimiter ,`. The search ends at the first row that rules a delimiter out.
