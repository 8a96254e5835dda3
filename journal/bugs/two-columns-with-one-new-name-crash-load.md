# Two columns with one new name crash a load

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A load of a table's `user.id` and `user_id` ends with a Java trace, since both codes would be `user_id_code`.
- **Cause:** `FileForFileView` holds the new names against the source's columns, and not against each other.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/two-columns-with-one-new-name-crash-load.sh), which is expected to fail.
