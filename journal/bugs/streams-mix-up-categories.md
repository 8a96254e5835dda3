# Streams mixed up their categories

**Found by:** an independent tester (a model).

**How it showed:** A Flight load of a dictionary-encoded column on two streams was confirmed. Half of its rows got other users' codes, and their strings were
not stored.

**Cause:** The gateway dealt the streams' messages in rotation to one reader with one list of categories, so the second stream's list replaced the first's
before its rows were read.

**Fix:** `Batches` keeps a schema and categories for each stream, and moves on only after a record batch. One stream's mark could likewise vouch for another's
codes, so schemas with different marks are refused.

**Test:** `package_test.py`: `test_each_stream_has_categories_of_its_own` and `test_no_stream_vouches_for_the_codes_of_another`.

**Cost:** A call's streams share the limit on the size of categories.
