# A hung disk waited for one late stand-in

- **Found by:** `SlowDisksTest.aFailedNodeCostsOneStrikeAndLittleTime` with `HUNG`, on seed 18 at fbadbc65.
- **Showed as:** The hour took 27.56 s, and the limit, twice the usual time, was 27.15 s. There was one strike, and every code was right.
- **Cause:** Work left a node only once all of its stand-ins were idle. One of them was building index runs beside its search, and finished after 19.8 s, where the others needed 11 to 16. The stand-in with the most to take over stood idle for 7 s meanwhile.
- **Fix:** A node that has stood still for half of the usual search no longer waits for a last stand-in, if that one will need under twice the usual time (`Stragglers.judge`). The margin is unchanged, and counts what that stand-in has left.
- **Gain:** Seed 18 went from 2.03 times the usual hour to 1.84. Seeds 1, 2 and 3 went from 1.59, 1.52 and 1.46 to 1.52, 1.47 and 1.46.
- **Test:** The same, unchanged.
