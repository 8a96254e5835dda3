# `decode` wrote a lookalike of a value

**Found by:** an independent tester (a model).

**How it showed:** With `--encoding windows-31j` the code of `¥100` decoded to `\100`, which is another string with another code.

**Cause:** `CharsetEncoder.canEncode` is also true for one-way mappings.

**Fix:** A value is written only if it reads back the same.

**Test:** `MisreadingTest.aValueIsNotWrittenAsItsLookalike`.

**Cost:** One more conversion of each value, in encodings other than UTF-8. It was not timed.
