# Sound categorical columns failed in Python

**Found by:** an independent tester (a model).

**How it showed:** A pandas column of 60 million rows, and a dictionary of string views, failed with pyarrow's own errors.

**Cause:** The whole column was cast to its categories' type. That overflows 32-bit offsets, and pyarrow can't do it for views.

**Fix:** The categories are widened first, and then taken by each chunk. Any failure to convert is a `Refused`.

**Test:** `package_test.py`: `test_every_kind_of_table_gets_the_same_codes_and_keeps_its_nulls` and `test_what_cannot_be_sent_is_refused`. The column of over 2
GiB was checked only by the tester's script.

**Cost:** Four more bytes for each row of a categorical column.
