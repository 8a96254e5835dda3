# In pandas, a mark stayed with a column's name

- **Found by:** an independent tester (a model)
- **How it showed:** Another dictionary's codes took a coded column's name. The old dictionary decoded all 100 to other people, and their own refused them.
- **Cause:** The mark was in `attrs`, by name, and pandas carries those through `drop`, `rename` and `assign`.
- **Fix:** The column's array holds the mark (`MarkedCodes`), and hands it on only in steps that pick among its cells. What is in `attrs` counts only without that, and must then
  be [proved](../marks.md#marks-that-python-carries). `to_arrow` saves no mark for codes that were replaced.
- **Test:** `package_test.py`: `test_in_pandas_a_mark_does_not_stay_with_the_name`, `test_in_pandas_a_mark_goes_with_its_codes`.
- **Cost:** Codes that were both filtered and cast or pickled need their values beside them, or `mark=`.
