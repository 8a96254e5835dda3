# Rows that end in CR vanished into the header

**Found by:** an independent tester (a model).

**How it showed:** With `--escape spark`, a table of 5,000 rows that end in CR, with one quoted line feed near its top, loaded as 0 rows with exit status 0. A header with a stray quote likewise swallowed the rows up to the next quote.

**Cause:** A line feed near the first CR was taken as proof that CR ends no row, and no check looked at the header.

**Fix:** A header with a bare CR, or whose quoted lines look like rows, is refused. The rule for lists, that there are no more bare CRs than rows, now holds for every cell of every table that keeps CR as text.

**Test:** `MisreadingTest.rowsThatEndInCarriageReturnsAreNotTakenForOne` and `aStrayQuoteInTheHeaderSwallowsNoRows`.

**Cost:** A dump whose cells really hold more bare CRs than it has rows needs `--as-is`.
