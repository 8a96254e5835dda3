# Sound raw ids were refused as second spellings

Also raw-digests-refused-in-a-later-hour. A side effect of [the fix for junk ids](one-odd-row-ends-a-guard.md).

**Found by** one who wrote the checks and an independent tester (both models), with random ids.

**How it showed.** With no kind, a first load of 40 raw ids of mixed lengths was refused for "text with padding". So was a later hour of MD5 digests, in 5 of 60 dictionaries,
and one of short raw ids, for "an integer with padding".

**Cause.** Raw bytes excuse such spellings only once they show a variety. That had to be of one length, ids of 16 bytes counted only if they were also UTF-8, and
a digit among control bytes was never excused.

**Fix.** Six values of any lengths show the variety too, and so do raw ids of 16 bytes that have a control byte inside. (At first any did, and a tester found that names in Latin-1
then got second codes: latin1-names-get-second-codes.) They excuse padded digits. Beside longer raw ids, those of 16 bytes are not taken for integers.

**Test.** `RulingTest`: `aFewRawIdsOfMixedLengthsPass`, `aRawUuidMayBeTextWithPaddingByChance`, `namesOfSixteenBytesInLatin1AreNoRawIds`, and the ordinary column "raw ids of any length".

**Cost.** Where 3% of the ids are raw UUIDs, text and addresses are not checked, as with other raw ids.
