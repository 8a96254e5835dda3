# A busy neighbour stalled a cluster on the same witness

**Found by** an independent tester (a model). It came with [the check for rivals](original-goes-on-beside-its-restore.md).

**How it showed.** A cluster 150 ms from S3 took 10 s for a load, or failed, while an unrelated one committed ten times a second.

**Cause.** Each of the neighbour's entries was replaced before it could be read, and the round tried until it had one.

**Fix.** It tries once. It insists only for a cluster that has flagged one of its own dictionaries' origins with an empty file. A resumed restore does that, and so does an original that has seen a restore.

**Test.** `RivalsTest`: `aBusyNeighbourThatIsNoRivalHoldsNothingUp` and `norWhileTheRestoreIsTooBusyToBeRead`.

**Cost.** A true rival that is so busy still [holds up the whole cluster's loads](unread-rival-holds-up-all-loads.md). One that has no flag, as under 0.5.0, is seen only once a read succeeds.
