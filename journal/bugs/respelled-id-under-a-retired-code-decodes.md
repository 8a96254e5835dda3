# An id in another spelling decodes under its retired code

- **Found by** reading, and then shown by an independent tester (a model).
- **How it showed.** A lost history stored a UUID in lower case, and the history that went on stored it in capitals, and erased it. A restore of the lost one decoded it.
- **Cause.** A list had a fingerprint of the stored bytes alone.
- **Fix.** A list also has a print of the value's standard text, and its history's kind. A node holds each string's standard text against those.
- **Test.** `ValueErasuresTest.aKindJoinsTheSpellingsOfTwoHistories`, and `withNoKindAnotherSpellingIsAnotherValue` for what it must leave.
- **Cost.** 21 more bytes for each value that is not in its standard spelling, in the witness and in the version's record.
