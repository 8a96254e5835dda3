# `alter` never ended beside loads

**Found by:** an independent tester (a model), reading the code.

**How it showed:** `alter-never-ends-beside-loads` and `alter-starves-with-one-spelling`: it ran on for minutes, whatever its `--timeout`.

**Cause:** Its check had to be of the head, and nothing held commits back. One new id in a second form began the whole check again.

**Fix:** After a miss the leader takes the dictionary's turn for up to 3 s (`AlterPauses`). New ids are held against every known form. That alone would miss a
new twin of an old id, since only one of two fails to read as itself, so their other spellings are looked up too. The loop gives up after the timeout unless it
is catching up.

**Test:** `WatchedClientTest`: `anAlterEndsThoughALoadComesBeforeEachOfItsTries`, `anOvertakenAlterReadsOnlyWhatIsNewAndStillFindsTwins`.

**Cost:** Commits to that dictionary may wait 3 s at a time.
