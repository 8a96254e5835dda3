# `--where campaign_code=mail` counted nobody

- **Found by:** an independent tester (a model)
- **How it showed:** It printed 0, with exit status 0.
- **Cause:** The condition compared the value's text with the digits of codes.
- **Fix:** On a marked column, a condition whose value is no number is refused. A value that is a number can't be told from a code, and is taken for one.
- **Test:** `BitmapTablesTest.aColumnOfCodesIsNotComparedWithAValue`.
