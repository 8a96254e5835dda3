# Ids in base 36 were refused as integers in two spellings

- **Found by:** an independent tester (a model)
- **How it showed:** With no kind, random ids of 7 and 8 digits in one case were refused when one was all digits with a leading zero.
- **Cause:** From 8 characters on, ids of one case did not count as codes of their length, since damaged hex looks the same.
- **Fix:** Up to 13 characters they count as hex of that length does. That excuses digits with a leading zero, and nothing else.
- **Test:** `RuleTest.soMayLongOnesInOneCase`.
- **Cost:** Among many such ids, integers that really are padded to the same length pass, as they do among hex.
