# Respellings that the manual lists passed

**Found by:** an independent tester (a model), reading the code.

**How it showed:** A UUID after `0x` and after `\x`, two exponents, two paddings, `user_0017`, hex with hyphens, and separate tildes and cedillas each gave an
id two codes.

**Cause:** One style stood for all prefixes, paddings and exponents; numbered ids had no zeros and hex no hyphens; and accents were known only after vowels.

**Fix:** A *detail* is a further spelling with a text, and is a rival only of another detail of its style. Accents go by Unicode's normal forms. No style is
new, so older nodes store them unchanged. `Spelling.SCAN_EDITION` has older dictionaries surveyed again.

**Test:** `RulingTest.oneRowInASecondSpellingIsRefusedWhicheverCameFirst`.

**Cost:** The first load into an older dictionary with no kind reads all of its strings. The scan allocates for each id that is quoted, padded or prefixed.
