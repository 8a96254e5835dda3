# Raw UUIDs that look like text, and text that looks like a raw UUID

**Found by:** an independent tester (a model), reading the code.

**How it showed:** `raw-uuids-get-second-codes`: after `alter --as uuid`, 2 of 300,000 ids made from MD5 got second codes. `text-passes-as-a-uuid`: `Total
rows:<tab>1000` became a user.

**Cause:** Each cell of 16 bytes was judged by itself, and a few can be either.

**Fix:** `RawCells` lets the batch decide those: UUIDs among raw ones, invalid among UUIDs in text. One whose id is held is always found. A dictionary with raw
ids looks the text-like ones up by their bytes, which needs nothing stored, so it also mends one that was altered before. The audit counts them as twins.

**Test:** `RuleTest.rawUuidsThatLookLikeTextKeepTheirCodes`, `CanonizerTest.sixteenBytesOfTextAreInvalid`.

**Cost:** A lookup for a batch with such a cell, and one more pass for the `alter` of raw ids. A new raw id with no version bits, whose bytes read as text, is
invalid in a batch that has no other raw id. `neighbours-decide-a-raw-uuid` narrowed what the batch decides.
