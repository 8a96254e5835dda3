# In one seed, a hung disk made the hour take just over twice as long

- **Found by:** `SlowDisksTest.aFailedNodeCostsOneStrikeAndLittleTime` with `HUNG`, on seed 18 at fbadbc65. The other 19 seeds passed.
- **Showed as:** The hour took 27.56 s, and the limit, twice the usual time, was 27.15 s. There was one strike, and every code was right.
- **Cause:** Not traced. All 20 seeds passed at 789e9b74, but any change makes each seed another run.
- **Left:** The test is unchanged, and fails on that seed.
