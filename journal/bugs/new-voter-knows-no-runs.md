# A new voter made a majority with a replaced process

**Found by** reasoning, when [fences came to name runs](replaced-voter-makes-a-second-majority.md#what-is-left), and first shown in the simulator.

**How it showed.** A voter was replaced on a snapshot of its disk, and its old process ran on behind a cut. Another voter was then changed. The new one reached the old process, and was elected with its vote, while the leader still had the replacement's.

**Cause.** A voter learns which run of each other one counts at its gate, or when that run comes to it. A new voter passes no gate.

**Fix.** The leader's pulses name the runs that count. A voter that has a seat takes those of which it knows none. It takes none earlier, since a voter that restarts before then doesn't come to it, and it would ignore that one.

**Test.** `NewVoterTest`, with a planted bug. No storm has both a twin and a change of voters.

**Cost.** Each pulse between voters grows by about 40 bytes for each voter.
