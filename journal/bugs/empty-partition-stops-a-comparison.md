# A folder such as `campaign=` stopped every numeric `--where`

- **Found by:** an independent tester (a model)
- **How it showed:** `count --where 'campaign<9'` was refused, since the empty name is no number.
- **Cause:** Such a folder [had been a null](empty-partition-value-is-read-as-null.md), and became the empty string.
- **Fix:** An empty name meets no comparison with a number or a time, as a null meets none. As text it still compares.
- **Test:** `BitmapTablesTest.anEmptyNameIsNeitherAboveNorBelowANumberOrATime`.
