# Hashed paths stop a load after its commit

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** With `write.object-storage.enabled` on a target on a mounted disk, every load commits a version and then fails with "no such file or folder".
- **Cause:** `UnitOutlet` takes the folder of a made-up name for the data folder, and nothing creates it.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/hashed-paths-stop-load-after-its-commit.sh), which is expected to fail.
