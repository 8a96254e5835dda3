# Frozen relays delay a new leader

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** When the leader's rack freezes in a cluster of over 32 nodes, "latest" and loads stop for about 2 s longer than the election takes.
- **Cause:** A new leader answers nothing until its first round of pulses is over. It knows no suspects, so it picks frozen nodes as relays, and waits 0.7 s for one and 1.4 s for the next.
- **Test:** It has none. In the simulator the wait was 0.7 to 2.2 s with relays and 0.7 to 2.1 s without, with medians of 2.1 and 1.2 s. That is too close for a test that must not depend on its seed.
