# A flipped bit in the leader's record of a commit stopped a dictionary

- **Found by:** A developer (a model), by reasoning. It was shown only in the simulator.
- **Showed as:** The version committed, and no replica could follow it, since none had a segment with its digest.
- **Cause:** Nothing checked the copy of the acknowledged digests before the log's checksum covered it.
- **Fix:** The leader encodes the record, works it out again from other holders' answers, and proposes the first bytes only if the two are equal (`RebaseRound.encode`). Otherwise it
  tries the round again. A digest in the record, for the catalog to check, would have needed a new format. With one replica both records come from one answer.
- **Test:** `CommitRecordTest`. The simulator's test changed the record after it was encoded and gave it a new checksum, which no single bit does, so this one replaces it.
- **Cost:** Each commit's record is encoded twice.
