# `--overwrite` alone brings back a restated load whose files had changed hands

**Open.**

**Found by** `SequencesTest`, at seed 1134.

**Shows as** withdrawn rows beside their restatement. A load has an id, a rerun with no id takes over its files, and those are restated. The first is then run with `--overwrite`, which passes where it should take `--replace-partitions` too.
Without `--overwrite` it is refused.

**Cause.** Its tombstone says only that its files were removed. The restatement is in the other load's tombstone, which is held only against loads with no id.

**Tried.** Nothing yet. A load that overrules its own tombstone could be held to the others too, by its inputs' bytes (`Ancestry.revivedOf`).

**Test.** `RestatingTest.overwriteAloneDoesNotUndoTheRestatementOfFilesThatChangedHands`, which is expected to fail.
