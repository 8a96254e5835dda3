# Rows counted twice, or after their removal

Cases: one-file-is-read-twice, paimon-partition-counts-removed-rows.

**Found by** an independent tester (a model), from public reports.

**Showed as** 1,500 output rows for 1,000, through a link, nested PATHs, or `a.csv` beside `a.csv.gz`; and 1,000 users for 600 in an overwritten Paimon partition.

**Cause.** Inputs were compared only by their outputs' names. Paimon was not among the known tables.

**Fix.** A command that writes a file for each input refuses two with one real location, a codec's ending aside (`Repeats`). Others still take them, as repeats change no dictionary or distinct count.
`Tables` knows Paimon by `schema/schema-N`.

**Test.** `RepeatedRowsTest`. **Cost:** one more look at each folder above a PATH.
