# Stopped loads shut out calls for known values

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** While loads are stopped and producers go on, a get-or-assign call for a value that has a code fails with "no room". `encode` answers at once.
- **Cause:** `Joiners.assign` admits a request before it knows whether that needs a load, so waiting calls take the whole budget. A client that is turned away doesn't look its values up itself.
- **Test:** `StreamStallsTest.alsoOnceOtherCallsHaveFilledTheJoiner` is expected to fail.
