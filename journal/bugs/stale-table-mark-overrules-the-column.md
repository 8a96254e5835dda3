# stale-table-mark-overrules-the-column

Found by an independent tester (a model), reading the code.

**How it showed.** New codes were put in a table that kept its old mark. The old dictionary decoded them, and they were counted with its codes.

**Cause.** `MarkKeys.find` took the table's mark and never looked at the field's.

**Fix.** `MarkKeys.findAll` gives them all, and all must mix. Marking afresh replaces the one on Arrow's field too.

**Test.** `test_all_of_a_columns_marks_must_mix_until_it_is_marked_afresh`,
`StoredSchemasTest.markingAfreshReplacesTheMarkOnArrowsFieldAndKeepsTheRest` and `MarkChecks.aMarkOnAFieldOfArrowsCounts`.

**Cost.** A saved Flight answer that an earlier release marked afresh, for another history, has two marks and must be marked again.
