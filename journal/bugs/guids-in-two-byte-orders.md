# GUIDs in two byte orders got two codes

**Found by** an independent tester (a model), reading the journal.

**How it showed.** With no kind, 100 UUIDs and then the same as .NET's bytes give them made 200 codes. Raw GUIDs beside their text were refused, but with the advice
`alter --as uuid`, which then gave each a second code.

**Cause.** The scan took a byte order to leave no trace. But the other order moves a random UUID's version by one byte, and half of the time leaves no version in its place.

**Fix.** The scan notes where the 4 is (`ByteOrder`), and a load or an `encode` is refused once both orders show. Ids of any bits look like the other order once in 128, and like
neither a hundred times as often. So an order shows only from about 8 ids, and about 8 that look like neither end the check. Only version 4 counts: SQL Server's sequential GUIDs are
version 1 in the other order, and stand beside its random ones in sound columns.

Two gaps were closed later. A dictionary of UUIDs ran no scan. It now does, and only the byte orders raise a doubt there. Its older strings are not read for that. And a few ids show no order,
so `Twins` looks an id up in the other order, for as long as the dictionary doesn't show the id's own. A hit is no chance, so it refuses no sound input. A column of one order soon shows it, and then makes no lookups.

**Test.** `RulingTest`: `oneUuidIsFoundInTheOtherByteOrderWhicheverCameFirst`, `idsOfTheOrderThatIsHeldAreNotLookedUp`, `randomUuidsInTwoByteOrdersAreRefusedWhicheverCameFirst`, `rawGuidsBesideTheirTextAreNotSentToAKind`, `digestsThatComeOneByOneAmongUuidsShowNoByteOrder`
(2,000 dictionaries, none refused) and six ordinary columns. `SubtleSpellingsTest`: those with `Guid` or `guids` in their names.

**Cost.** Three more bytes of each UUID are looked at, and a dictionary of UUIDs pays for [the scan](../values.md#cost). Neither was measured again. A column of different ids in the two orders needs `--exact` once. [What is left](respellings-that-may-be-two-ids.md).
