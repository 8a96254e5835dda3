# On slow disks, no load was confirmed while others went on

- **Found by:** An independent tester (a model), on real nodes. It came with [the receipts](crash-after-commit-leaves-no-witness.md).
- **Showed as:** With syncs of 1.1 s and a load every 1.5 s, 30 of 46 loads committed and then exited with 3. `status` was clean.
- **Cause:** The leader waited 2 s for the newest version to be written down, and then began again with a newer one. A node also wrote all its news before each answer.
- **Fix:** The leader asks for one version until it is written down. A node that has it on its disk answers at once. All 46 are confirmed, in 5 to 13 s (one run).
- **Test:** `SlowNodesTest.loadsAreConfirmedWhileOthersGoOnThoughEverySyncIsSlow`.
- **Cost:** After a round that failed, a newer load needs one more.
