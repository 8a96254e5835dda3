# The advice about a header switched off the checks of rows

- **Found by:** An independent tester (a model).
- **Showed as:** With only a folder's column loaded, following the message left 2 rows of 1,003 coded.
- **Cause:** Only `--as-is` could confirm a header with no usual name, and it lifts every other check too.
- **Fix:** `--header` confirms just that. Checking the rows before refusing the header would not have covered later files, or later hours.
- **Test:** `FramingTest.rowsAreStillCheckedOnceAHeaderIsVouchedFor`, in `cli`.
- **Cost:** One more option.

The option's new field at first changed the text of `Framing`, whose digest outputs store, so no earlier release's job could be rerun. `StoredClusterTest` caught that, and the text is now fixed.
