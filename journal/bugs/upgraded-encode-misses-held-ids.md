# `encode` missed held ids after an upgrade

**Found by:** an independent tester (a model), reading the code.

**How it showed:** With `--missing null`, 1,000 held UUIDs in the other case got nulls, until the first load.

**Cause:** Strings that no load had surveyed counted as having no spellings.

**Fix:** An encoder that has missed surveys them, and judges again.

**Test:** `RuleTest.anEncodeThatMissesLearnsTheSpellingsThatAreHeld`.

**Cost:** The first encode that misses reads the dictionary; each does, if its credential can't load.
