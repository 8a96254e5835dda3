# `first` and an outer merge lost a pandas mark

- **Found by:** an independent tester (a model), trying to break the fix of [pandas-mark-stays-with-the-name](pandas-mark-stays-with-the-name.md)
- **How it showed:** One call's codes were refused after those steps.
- **Cause:** They were not on the list of steps that hand a mark on.
- **Fix:** A group's `first`, `last`, `min` and `max` keep it, and so does writing nulls, or codes of the same mark, into the column.
- **Test:** `package_test.py`: `test_in_pandas_a_mark_goes_with_its_codes`.
- **Cost:** None.
