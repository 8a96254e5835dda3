# Tombstones overfilled a copied block

- **Found by:** An independent tester (a model).
- **Showed as:** `backup` failed with "A message or record is malformed" while a node had yet to rewrite a file in which thousands of short values were erased.
- **Cause:** `Salvage` filled a block, and only then put in tombstones of 32 bytes.
- **Fix:** It cuts the block again afterwards.
- **Test:** `ErasingTest.aCopyFitsABlockThoughItsTombstonesAreLongerThanTheirStrings`.
- **Cost:** None.
