# An erasure that only nodes knew of was undone

**Found by:** an independent tester (a model).

**How it showed:** With `--witness none`, the voter's disk was put back to before an erasure, while other nodes ran on. They stopped loads, but the value decoded, and `resume` asked for no `--erase-again`.

**Cause:** Only the witness and dropped dictionaries were asked for the time of the last erasure.

**Fix:** The milestone that nodes keep has that time too. The leader notes a later one with the stop, [as it does the witness's](stopped-dictionary-decodes-erased-values.md).
A first try kept the times in an array. `RecordFile` compares records with `equals`, and so took every such file for damaged.

**Test:** `RememberedErasuresTest`.

**Cost:** The milestone also lists each dictionary that was erased from. Decodes stop only once the leader has heard such a node.
