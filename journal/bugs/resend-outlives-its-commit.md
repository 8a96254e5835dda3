# A writer failed while resending a load that had committed

- **Found by:** `SlowDisksTest.aRebaseThatAdvancesMayOutlastTheTimeout`, on seed 18, which is its test.
- **Showed as:** `commit` failed with "The load has ended", and said that the load did commit.
- **Cause:** The load committed while its writer sent pieces again to restarted nodes, which then turned them away until the timeout.
- **Fix:** A writer that knows of the commit goes on to fetch its codes. It may still wait out that timeout first.
- **Left:** A writer that has not heard of the commit by its timeout still ends with an unknown outcome. Seed 20 of that test shows it at 1fa92428.
  There the load committed at 192 s, when each sync of the catalog's log took up to 10 s behind the rebase's reads. The leader lost its voters a second later, before the writer had heard.
  A voter gives its own disk 5 s to save a vote, so no election succeeded until the disks were quick again, at 244 s. Nobody could have told the writer meanwhile.
  So the cause is that of [slow disks that elect no leader](slow-disks-elect-no-leader.md), and the resending is only what the writer did while it waited. Its message also blames the replicas, which answered "The load has ended".
- **Test of what is left:** `SlowSyncsTest`, which is expected to fail with syncs of 10 s, and passes with syncs of 1 s.
