# A writer failed while resending a load that had committed

- **Found by:** `SlowDisksTest.aRebaseThatAdvancesMayOutlastTheTimeout`, on seed 18, which is its test.
- **Showed as:** `commit` failed with "The load has ended", and said that the load did commit.
- **Cause:** The load committed while its writer sent pieces again to restarted nodes, which then turned them away until the timeout.
- **Fix:** A writer that knows of the commit goes on to fetch its codes. It may still wait out that timeout first.
- **Left:** A writer that has not heard of the commit by its timeout still ends with an unknown outcome. Seed 20 of that test shows it in 0.7.0, and is expected to fail, after a check that the load did commit. Why the word came late there was not traced.
