# The advice about a header switched off the checks of rows

- **Found by:** An independent tester (a model).
- **Showed as:** With only a folder's column loaded, following the message left 2 rows of 1,003 coded.
- **Cause:** Only `--as-is` could confirm a header with no usual name, and it lifts every other check too.
- **Fix:** `--header` confirms just that. Checking the rows before refusing the header would not have covered later files, or later hours.
- **Test:** `FramingTest.rowsAreStillCheckedOnceAHeaderIsVouchedFor`, in `cli`.
- **Cost:** One more option.
