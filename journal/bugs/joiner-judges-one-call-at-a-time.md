# The joiner judges one call at a time

It is open.

- **Found by:** Independent testers (models), on real processes.
- **Shows as:** With 10,000 calls of one row a second into a dictionary of UUIDs, of which a fifth were junk of 16 characters, good calls timed out. So did a backlog of 240,000 calls into a dictionary that holds UUIDs in two spellings.
- **Cause:** Such a value costs a lookup, and the joiner applies the rule to each call by itself, up to five times, on its one thread. In the simulator 2,000 calls take about 3,700 lookups with junk and 10,000 with two spellings, against 18 to 280.
- **Test:** `StreamStallsTest.junkOfSixteenCharactersIsJudgedForAllCallsAtOnce` and `andIdsThatMayHaveASecond` are expected to fail.
