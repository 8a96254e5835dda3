# A table by padded hours was refused

**Found by:** an independent tester (a model).

**How it showed:** `bitmap --by hour --table` refused the hours `08` to `11`, which 0.5.0 took.

**Cause:** [Tables got the check of bitmap files](table-takes-a-lone-respelled-integer.md), which takes any leading zero for a respelling.

**Fix:** A table's column passes if all of its names are digits of one width.

**Test:** `BitmapTablesTest.aLoneIntegerInAnotherSpellingIsRefusedInEveryColumn`.

**Cost:** SQL still splits a day of `007` alone from another's `7`. `count` refuses the two.
