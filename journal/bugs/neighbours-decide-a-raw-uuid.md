# The other rows decided too much about 16 bytes

**Found by:** an independent tester (a model), reading the fix for `raw-uuids-get-second-codes`. It was never released.

**How it showed:** Among raw UUIDs, `unknown_user_id_` became a user. Among UUIDs in text, one raw digest in eight was invalid.

**Cause:** `RawCells` doubted no cell in a batch that was mostly raw, and in any other doubted even bytes that are plainly no text.

**Fix:** Plain words and digits are never a new UUID. Other text is one only among digests, which spell it by chance. Bytes that are not UTF-8, and have
more than three beyond ASCII, are one unless the batch has UUIDs in text and none that is surely raw: they may then be text in another encoding.

**Test:** `CanonizerTest.rawDigestsAreIdsBesideTextButWordsAreNoneBesideDigests` and `sixteenBytesOfTextAreInvalid`.

**Cost:** About one new raw digest in a billion reads as words, and is invalid until it has been loaded once as text. Junk of 16 bytes with accents or
other signs still passes among digests.
