# Rerun erase wedges the catalog

**Found by:** an independent tester (a model).

**How it showed:** One node, which is the only voter, loses one sealed file of 'd'. Loads into 'd' and 'other' go on, and the manual says to drop 'd' and restore its backup. But first an earlier erase is run again, which the manual calls safe. From then on the catalog never has a leader, even after a restart: 'other' can't be read or loaded, and drop fails.

**Cause,** from reading the code: Leader.erase logs the command unchecked. Applying it looks the erasure's id up in the lost file (VersionLog.erase), so Applier replays the log and fails there for ever.

**Fix:** The leader looks the id up before it proposes the command, so only that `erase` fails. This came with [the limit on erasures](large-erasures-fill-the-heap.md). By the code, a file that is lost after such a command was logged can still stop a replay.

**Test:** `KnownIssuesTest.staysFixed` runs [its script](../../verification/known-issues/cases/fixed/rerun-erase-wedges-the-catalog.sh).
