# Second spellings that the scan missed

Also hex-respellings-pass.

**Found by** independent testers and those who wrote the checks (models), by hand and from the code.

**How it showed.** With no kind, kana or Hangul in separate parts got second codes, and so did raw integers of 128 bits after the same in digits, hex that had lost a leading zero, and hex of under 22 digits after `0x`. While
writers of the third release shared a dictionary, a newer load could pass beside what they had just added.

**Cause.** Accents were looked for in Latin, Greek and Cyrillic only. The check on raw integers went one way. The leader asked only that every string had had some
release's scan, and took a load for scanned if one of its parts was.

**Fix.** The scan knows kana and Hangul, `0x` before 8 digits or more, and an odd length of hex beside the next even one with a leading zero. Ids in base 36 or 62 excuse the last two. The first id of 16 raw bytes is refused among integers. A load that brings a new spelling is refused while any string
lacks this release's scan, and its rerun scans them. A load counts as scanned only if all of its parts were. A third-release writer's own rows can be judged only by
what its scan tells.

**Test.** `RulingTest`: `oneRowInASecondSpellingIsRefusedWhicheverCameFirst`, `sixteenBytesAreSuspectWhereIdsAreHeldAsIntegers` and
`aLoadIsOfThisReleaseOnlyIfAllOfItsValuesHadItsScan`. `ConditionsTest`.

**Cost.** A column that mixes integers and raw UUIDs is asked about once, whichever comes first.
