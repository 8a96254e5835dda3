# `to_arrow` crashed on an index, or dropped the mark

- **Found by:** an independent tester (a model), trying to break the fix of [to-arrow-drops-the-index](to-arrow-drops-the-index.md)
- **How it showed:** An index of mixed types gave pyarrow's own error. After a code was nulled in place, the file had no mark.
- **Cause:** The index was now converted, and any change of the codes left the mark out in silence.
- **Fix:** In pandas a null keeps the mark. Other changes, and what Arrow can't hold, are `Refused` with the way on.
- **Test:** `package_test.py`: `test_in_pandas_a_code_may_be_nulled`, `test_an_index_is_saved_unless_it_only_numbers_the_rows`.
- **Cost:** Such an index must be converted or dropped.
