# A writer failed while resending a load that had committed

- **Found by:** `SlowDisksTest.aRebaseThatAdvancesMayOutlastTheTimeout`, on seed 18, which is its test.
- **Showed as:** `commit` failed with "The load has ended", and said that the load did commit.
- **Cause:** The load committed while its writer sent pieces again to restarted nodes, which then turned them away until the timeout.
- **Fix:** A writer that knows of the commit goes on to fetch its codes. It may still wait out that timeout first.
