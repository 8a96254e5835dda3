# On slow disks, stragglers are sometimes misjudged

- **Found by:** `SlowDisksTest` on seeds 1 to 20 (`-Dseed=N`). Of 160 runs 7 failed, on five seeds.
- **Shows as:** Beside a hung disk, a small load also struck a sound node (3 seeds). A failed disk was struck a little late, or one ten times slower not at all (2 seeds). Every code was right.
- **Cause:** `Stragglers` compares estimates. In two traced runs, a sound node that was still reading was given 4.5 and 4.7 s more, and its stand-ins 1.4 and 1.9, from about ten strings each.
  The late strikes were not traced on these seeds.
- **Fix:** None yet. [Shorter reads](slow-read-is-taken-for-hung.md) only changed the seeds.
- **Test:** `SlowDisksTest.norDoesItStrikeASoundNodeOnAnySeed`, which is expected to fail. The other methods run on seed 1.
