# A kind turned joined files' ids into invalid rows

**Found by** an independent tester (a model), from the manual's list of limits.

**Showed as** 998 of 1,000 users, with exit 0, after `cat` of two lists into a dictionary of UUIDs with `--max-invalid 1%`.

**Cause.** `CellCheck` left every odd value to the kind. But two UUIDs run together, or one behind a byte order mark or before a header, are real ids and no junk.

**Fix.** The signs of joined files are refused under every kind. A glued header is judged by the whole file's lengths (`GluedHeader`), so junk rows don't hide it.

**Test.** `LostRowsTest.isRefused`: "joined UUIDs", "joined marks" and "glued header".

**Cost.** Such a file stops its load, where it lost an id or two.
