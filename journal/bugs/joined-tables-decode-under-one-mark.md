# Joined tables decoded under the first one's mark

- **Found by:** an independent tester (a model)
- **How it showed:** pyarrow read two dictionaries' files as one table, and `decode` gave the second file's rows other people's names.
- **Cause:** Any mark in the metadata was taken to cover every row.
- **Fix:** Such a mark can always refuse codes, but passes them only if the values beside them agree, or its seal fits. See [the options](../marks.md#marks-that-python-carries).
- **Test:** `package_test.py`: `test_joined_tables_do_not_pass_under_the_first_ones_mark`, `test_codes_pass_beside_their_values_however_those_are_spelled`.
- **Cost:** With no values beside them, pyarrow's codes need `mark=` or `assume_same=True` if they were filtered, or have no seal. A load hashes its codes, and a decode may make an encode too.
- **What stays:** A joined table that pyarrow writes back as one file has the first mark, and the command takes that file's word. That, and codes that equal the sealed ones, [have sound twins](codes-that-nothing-tells-apart.md).
