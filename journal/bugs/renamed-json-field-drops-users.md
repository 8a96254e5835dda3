# JSON rows had their id elsewhere, and read as nulls

Cases: renamed-json-field-drops-users, json-id-beside-its-wrapper-is-null.

**Found by** an independent tester (a model), from the manual's limits and public reports of MongoDB's exports.

**Showed as** 500 of 1,000 users, with exit 0: after `user_id` became `uid` in mid-file, or where some rows had `"user":7` and the column was `user.id`.

**Cause.** A row without the field was doubted only if it had a name that looks alike.

**Fix.** `JsonCheck` refuses a plain value on the way to the column. It also refuses a file with a field that is never beside the column, in 20 rows or more that all come before it or all after it.
`--allow-absent` says that those are nulls.

**No fix** where the two names alternate: that is also how events of two types look (`LostRowsTest.isRead`, "other events").

**Test.** `LostRowsTest.isRefused`. **Cost:** each row's names are compared with those of the row before.
