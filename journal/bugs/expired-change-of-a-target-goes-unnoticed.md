# A change to a target went unnoticed once its snapshot had expired

- **Found by:** The manual's own list of limits.
- **Showed as:** Another program changed a target's rows, a compaction followed, and the change's snapshot expired. Commands then read the table as if it were ours.
- **Cause:** Only the surviving snapshots were asked who had changed the rows.
- **Fix:** The table's properties keep the id, the sequence number and the rows of the last snapshot that we published. If the history has a gap after it, the table counts as changed unless it has as many rows, no deletes, and no foreign file with a later sequence number. See [the design](../tables-agree-with-their-metadata.md).
- **Test:** `TableFieldsTest.aChangeIsNoticedThoughItsSnapshotHasExpired`.
- **Cost:** Two compactions with no run between them also count as a change, once the first has expired. Tables of 0.7.0 get the properties at their next run.
