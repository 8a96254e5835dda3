# `to_arrow` dropped a pandas index

- **Found by:** an independent tester (a model)
- **How it showed:** The saved file lacked the columns `campaign` and `event`, which were the frame's index.
- **Cause:** One conversion served both the column that is sent, which wants no index, and the whole table.
- **Fix:** The table keeps its index, unless that only numbers the rows.
- **Test:** `package_test.py`: `test_an_index_is_saved_unless_it_only_numbers_the_rows`.
- **Cost:** None.
