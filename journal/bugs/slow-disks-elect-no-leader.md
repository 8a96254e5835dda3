# Voters whose disks took over 2 s to sync elected no leader

- **Found by:** Its developers (models), reading the code.
- **Showed as:** With syncs of 4 s, nothing was committed in the two minutes after the leader died.
- **Cause:** Each campaign gave up after 2 s, and the next needed another sync.
- **Fix:** After such a campaign the next waits 6 s. A voter still gives its own disk only 5 s.
- **Test:** `DiskTroubleTest.votersWhoseDisksTakeSecondsToSyncElectALeader`.
- **Cost:** A second campaign in a row that meets a frozen voter can take 4 s longer.
