# Spark decoded raw ids to other text

**Found by:** an independent tester (a model).

**How it showed:** 20,000 binary ids of 8 bytes were decoded and collected. Most came back with U+FFFD, and only 19,980 were distinct.

**Cause:** `decode` put unchecked bytes in a column of strings.

**Fix:** It refuses a value that is not UTF-8, as the gateway does, and `decodeBinary` gives the bytes.

**Test:** `SqlChecks.aValueThatIsNotTextIsDecodedOnlyAsBytes`.

**Cost:** Each decoded string is checked. It was not timed.
