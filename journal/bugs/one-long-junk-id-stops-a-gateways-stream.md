# One long junk id stopped a gateway's stream

- **Found by:** an independent tester (a model)
- **How it showed:** With `"invalid": "null"`, an id of 65,536 bytes, or one that was cut in the middle of an emoji, refused the whole call at every replay. So did an encode with `"missing": "null"`, and Spark's `permacode_find`.
- **Cause:** Such a cell was refused as it was read, before the call's option was looked at.
- **Fix:** Both of the gateway's readers give it a null if the call asks for nulls, and count it as invalid (`UnfitCells`). That holds for a column's categories too. Spark's find gives a null.
- **Test:** `JsonTest.whatNoValueCanBeIsANullForACallThatAsksForNulls`, `test_so_may_values_that_are_too_long` of the Python package, and `SqlChecks.aValueThatIsTooLongIsFoundAsNull`.
- **Cost:** It was not timed. Arrow's plain strings are still copied in runs, with no step for each row.
