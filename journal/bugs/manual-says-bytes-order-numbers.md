# The manual said that `--as C=bytes` puts 10 before 9

- **Found by:** An independent tester (a model).
- **Showed as:** `count --where 'n<9' --as n=bytes` compared numbers, and so gave another count than the manual promised.
- **Cause:** The sentence was wrong. `--as` says which spellings are one group, and the condition's value says how to order.
- **Fix:** The manual. Ordering by bytes was rejected: f77c00bd orders numbers here and documents that, so `hour<10 --as hour=bytes` would have changed its answer silently.
- **Test:** `BitmapTablesTest.keepingSpellingsApartLeavesNumbersInOrder`.
- **Cost:** Numbers can't be ordered by their bytes.
