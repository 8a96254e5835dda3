# Under a quota that was nearly used up, `status` said that loads could commit

- **Found by:** Its developers (models), reading the code.
- **Showed as:** In the simulator, with 200 KB left of each node's quota, a load failed for want of room, and `status` named no problem.
- **Cause:** A disk counted as full by its free space, in which a user's quota doesn't show. The trial write after a failure was 4 KiB, which fitted.
- **Fix:** If a load found no room on a disk that shows some, `WriteTrial` writes 1 MiB. While that fails, and no later load has fitted, `status` names the node and its quota, and it is out as with a failing disk.
- **Test:** `SignalsTest.soAreThoseWhoseQuotaIsNearlyUsedUp`, and two beside it. No real quota was tried.
- **Cost:** Up to 1 MiB written each second, while that lasts.
- **Left:** Nothing shows before the first load has failed, or on a file system that compresses the trial's bytes away.
