# GUIDs in two byte orders got two codes

**Found by** an independent tester (a model), reading the journal.

**How it showed.** With no kind, 100 UUIDs and then the same as .NET's bytes give them made 200 codes. Raw GUIDs beside their text were refused, but with the advice
`alter --as uuid`, which then gave each a second code.

**Cause.** The scan took a byte order to leave no trace. But the other order moves a random UUID's version by one byte, and half of the time leaves no version in its place.

**Fix.** The scan notes where the 4 is (`ByteOrder`), and a load or an `encode` is refused once both orders show. Ids of any bits look like the other order once in 128, and like
neither a hundred times as often. So an order shows only from about 8 ids, and about 8 that look like neither end the check. Only version 4 counts: SQL Server's sequential GUIDs are
version 1 in the other order, and stand beside its random ones in sound columns.

**Test.** `RulingTest`: `randomUuidsInTwoByteOrdersAreRefusedWhicheverCameFirst`, `rawGuidsBesideTheirTextAreNotSentToAKind`, `digestsThatComeOneByOneAmongUuidsShowNoByteOrder`
(2,000 dictionaries, none refused) and six ordinary columns. `UnnoticedSpellingsTest.guidsInTheOtherByteOrderAreRefused`.

**Cost.** Three more bytes of each UUID are looked at, which is not measured. A column of different ids in the two orders needs `--exact` once. [What is left](respellings-that-may-be-two-ids.md).
