# A follower starved a backfill

- **Found by:** An independent tester (a model).
- **Showed as:** `bitmap --since all` lost five races to a follower, threw its files away each time, and gave up.
- **Cause:** A step was made again whenever `main` had moved, and the follower never added old days itself.
- **Fix:** The follower adds them. A run that loses a race keeps the files that it never sent, and may lose 20 in a row.
- **Test:** `MirrorTest.aWiderRunEndsBesideABusyFollowerAndMakesFewFilesTwice`.
- **Cost:** A follower's round takes as long as the backfill, and new hours wait for it.
