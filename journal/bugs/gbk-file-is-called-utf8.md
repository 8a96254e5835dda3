# A sound file in GBK was called UTF-8

**Found by:** an independent tester (a model).

**How it showed:** A file whose one Chinese id was UTF-8 by chance was refused with "Leave out --encoding". Doing so gave the id a second code.

**Cause:** [The new check](utf8-file-passes-for-gb18030.md) looked only at the chosen column, and stated a suspicion as a fact.

**Fix:** Any cell of a row with a value can disprove it, and the message names both readings.

**Test:** `MisreadingTest.aFileInUtf8DoesNotPassForAnEncodingOfSeveralBytes`.

**Cost:** Each row is converted back until one settles it.
