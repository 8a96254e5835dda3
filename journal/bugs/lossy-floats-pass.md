# Two ways to print a float passed the guard

**Found by:** an independent tester (a model), reading the code.

**How it showed:** 1,000 held users, written as `1.234567890123456e18`, got 5 new codes between them.

**Cause:** The pattern knew neither a small `e` without a plus, nor three digits of exponent.

**Fix:** It knows both.

**Test:** `RulingTest.aNumberThatMayHaveLostDigitsIsRefusedByItself`.

**Cost:** None.
