# An erasure from a held restore left the value

- **Found by:** An independent tester (a model).
- **Showed as:** After lost history, a `drop` and a `restore`, `erase` exited with 0 while every node had the value in the original's files.
- **Cause:** Those files now stay until a dictionary takes loads, and the check looked only at the restore's own.
- **Fix:** A node also reports the files of dropped dictionaries of the same origin.
- **Test:** `BackupTest.anErasureFromAHeldRestoreWaitsForTheFilesOfItsStoppedOriginal`.
- **Cost:** That `erase` exits with 3 until the `resume`.
