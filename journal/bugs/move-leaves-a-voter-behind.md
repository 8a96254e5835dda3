# A move of the cluster leaves out a voter that keeps its address

**Found by** a model, once by hand. Reproduced with the log alone in the simulator.

**How it shows.** Two of three voters start at new addresses, and all three with new seeds that don't name the third. The two wait for it, although it runs. After `give-up` they go on, and nothing is lost. The third keeps asking for the old addresses.

**Cause.** A voter takes a new identity for its cluster only if its own address has changed too (`Owner.clusterAt`).

**Fix.** By itself the third can't tell the move from new seeds for a cluster that has stayed, which must not become another. So it works out the identity that a move to its seeds would give, and takes it once most voters of its
roster answer with that. It does so only behind a shut gate, and while it finds no majority of the old cluster.

**Test.** `ChangeOfVoterTest.aClusterMovesUnaidedThoughOneVoterKeepsItsAddress` .
