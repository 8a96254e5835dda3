# `--overwrite` alone brings back a restated load whose files had changed hands

**Found by** `SequencesTest`, at seed 1134.

**Showed as** withdrawn rows beside their restatement. A load has an id, a rerun with no id takes over its files, and those are restated. The first was then run with `--overwrite`, which passed where it should take `--replace-partitions` too.

**Cause.** Its tombstone says only that its files were removed. The restatement is in the other load's tombstone, which was held only against loads with no id.

**Fix.** A load that overrules its own tombstone is held to the others too, by its inputs' bytes.

Rewriting the first tombstone at the restatement would not do: it names only the first load that took over, and each further rerun removes that one's manifest.

**Test.** `RestatingTest.overwriteAloneDoesNotUndoTheRestatementOfFilesThatChangedHands`.

**Cost.** A load with an id and `--overwrite` alone reads every load's manifest in its folder. If it has a tombstone, and the same bytes were ever restated there, it takes both options or a new id.
