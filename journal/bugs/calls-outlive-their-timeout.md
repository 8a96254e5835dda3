# Get-or-assign calls outlive their timeout

It is open.

- **Found by:** Independent testers (models), on real processes.
- **Shows as:** While loads are stopped, a call fails only after twice its timeout if another began just before it. At a full joiner, a call that newer ones keep joining lasts several times its timeout.
- **Cause:** Nothing looks at a call's own deadline. `SharedLoads` gives each batch a fresh timeout, and `JoinerLink.send` goes by the newest call of a request.
- **Test:** `StreamStallsTest.soDoesOneThatFollowsOthers` and `soDoesOneThatLaterCallsJoin` are expected to fail.
