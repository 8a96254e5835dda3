# After a restart, only its file's time vouched for an index

- **Found by:** An independent tester (a model), who changed a bit under its checksum and put the time back.
- **Showed as:** `apple` got the codes 1 and 2.
- **Cause:** A run was compared with its sum only when it was built, merged or filtered.
- **Fix:** Each process compares it before it first proves a miss (`Run.requireChecked`).
- **Test:** `FlippedBitTest.aMissWaitsForTheCheckOfARunThatWasFoundOnDisk`.
- **Cost:** After a start, the first miss in a shard reads its whole index, about 3 bytes a string. Not timed.
