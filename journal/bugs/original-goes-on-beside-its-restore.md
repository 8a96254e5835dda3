# An original and its restored backup gave the same codes

**Found by** reading the manual, and then by an independent tester (a model). Case: `failback-gives-a-restores-codes-again`.

**How it showed.** A backup was restored in a second cluster on the same witness, and resumed. The original ran on, or came back from snapshots, and confirmed the restore's codes for other strings.

**Cause.** Other clusters' entries were read only once, for the `resume` of a fresh restore.

**Fix.** Every round reads them, before and after its write (`Rivals`). A dictionary stops once another of its origin has been resumed at its size, or is beyond it, unless its own last resume covers that.
What it has committed meanwhile is never confirmed, shown or written. If the other has those codes, `resume` is refused until that one is dropped.

| Not taken | Why |
|---|---|
| Treat the other cluster as a relative | That stops every dictionary, and calls the import of later codes a fork. |
| Stop for any version that only the other has | A rehearsal of long ago would stop production at the upgrade. One that is behind stops itself. |
| Judge by the newest of its own entries | That may be from a leader who died before its second listing. The oldest is safe. |

The first form left voters showing the version of such an entry. Its own test found that. It also let the original be resumed without the restore's rule or erasures, which a tester found (`failback-forgets-the-restores-rule`).

**Test.** `RivalsTest`. `witness.pml` does not model it.

**Cost.** A leader and its voters fetch each new entry of every cluster that shares the witness. A rehearsal that is resumed there stops that dictionary in production. Another cluster's damaged entry is passed over, so that it can't stop all.
