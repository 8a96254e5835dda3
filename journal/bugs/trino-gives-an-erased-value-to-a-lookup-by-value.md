# Trino gave an erased value to a lookup by value

- **Found by:** an independent tester (a model)
- **How it showed:** A join on `value` with `WHERE d.value IS NOT NULL` kept an erased person, though a scan has a null there.
- **Cause:** The lookup handed its key back as the value.
- **Fix:** Every lookup decodes the codes that it finds, so it gives the row that a scan would. The same method failed a whole join on one key of over 65,535 bytes, which now has no row.
- **Test:** `DictionaryTablesTest.aScanHasImportedErasedAndBinaryValues` and `aKeyThatIsTooLongForAValueHasNoRow`. Both failed without the fix.
- **Cost:** A lookup by `value` or `bytes` makes a second request, and needs the right to decode. One by `spelling` that reads only the code needs neither.
