# Hex of 8 digits got second codes when its zeros were dropped

**Found by** an independent tester (a model), reading the code.

**How it showed.** With no kind, `0a1b2c3d` and then `a1b2c3d` got two codes, as when one writer uses `%08x` and another `%x`.

**Cause.** An odd length shows that a zero was dropped, but hex of under 8 digits had no spellings at all.

**Fix.** Hex of 7 digits is noted for its zeros alone. The first fix missed it after `0x` (prefixed-short-hex-loses-its-zeros, by another tester, a model), since a prefix was looked for only before 8 digits. If some of that length starts with a zero, as abridged commits do, none has lost one.

**Test.** `RulingTest.oneRowInASecondSpellingIsRefusedWhicheverCameFirst`, and four ordinary columns of 7 and 8 digits.

**Cost.** An id such as `a123456` is refused beside hex of 8 digits, as one of 9 digits is beside hex of 10.
