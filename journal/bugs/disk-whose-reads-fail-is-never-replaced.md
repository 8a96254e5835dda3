# A disk whose reads failed was never replaced

- **Found by:** An independent tester (a model).
- **Showed as:** Its shards stayed on two copies for good, though another node could have taken the third.
- **Cause:** A node counts as out only if its trial of the disk fails, and the trial only wrote.
- **Fix:** The trial reads its file back and compares it, and runs while a repair keeps failing.
- **Test:** `UnreadableDiskTest`.
- **Cost:** Small synced writes while a repair is stuck.
