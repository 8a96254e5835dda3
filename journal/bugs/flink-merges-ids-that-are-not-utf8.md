# The Flink job merged ids that are not UTF-8

**Found by:** an independent tester (a model).

**How it showed:** Two ids in Latin-1 got one code.

**Cause:** `TextLineInputFormat` replaces each such byte with U+FFFD.

**Fix:** `Utf8Lines` fails at such a byte. It also drops a byte order mark, which gave a file's first id a second code. Passing the bytes on would have stored a
file in UTF-16 as false ids.

**Test:** `EncodeIdsTest.bytesThatAreNotUtf8FailTheJob`.

**Cost:** The job fails until the file is converted.
