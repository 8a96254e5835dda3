# A joiner that can't dial out stalls its streams

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A node can't reach the others' ports, though they and the clients reach it. Get-or-assign calls wait there for 32 s, flow for 10 s, and wait again. Plain loads go on.
- **Cause:** A joiner counts as fit if the leader's pulses come in. `JoinerChoice` leaves it only once it has used up a call's patience, and returns after 10 s.
- **Test:** `StreamStallsTest.andOneThatOnlyCannotDialOut` is expected to fail.
