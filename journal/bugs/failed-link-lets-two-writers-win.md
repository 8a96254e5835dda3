# One failed link let two writers take the same log entry

- **Found by:** An independent tester (a model).
- **Showed as:** Two loads exited with 0, and one's file had replaced the other's.
- **Cause:** Any failure of `link` was taken for a file system without links, where a rename, which checks first and then acts, stands in.
- **Fix:** `HardLinks` says so only for the errors that such file systems give, and only if a second link, to a fresh name, fails alike.
- **Test:** `HardLinksTest`.
- **Cost:** A link that fails now fails the run. Mounts without links make one more call for each entry.
