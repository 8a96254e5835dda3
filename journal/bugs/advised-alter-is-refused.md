# The advised `alter` was refused

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After a first load of `1.000000000000000000e+07`, plain digits were refused with the advice `alter --as integer`, which was refused for "more
than 16 forms".

**Cause:** No form writes C's exponents.

**Fix:** That first load is refused, with the `alter` that reads it. A new form would be misread by older clients. For a dictionary that already holds over
1,000 such ids, the `alter` now gives the true reason.

**Test:** `RulingTest.aNotationThatNoFormWritesIsRefusedBeforeItIsHeld`.

**Cost:** One question for such a column.
