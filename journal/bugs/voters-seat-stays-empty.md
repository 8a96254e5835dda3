# A voter's seat stayed at an address that no node had

**Found by** the simulator (seed 2935, as schedules were then).

**How it showed.** One of five voters was drained, and waited for a node to take its vote. Another moved to a new address. The moved one was given the drained one's
seat, and no node was left for its own.

**Cause.** `Seats` knew a seat for vacant only once the log had missed its voter, which can take a second longer than the moved node's join. And it preferred
a drained voter that was down to a vacant seat.

**Fix.** A vacant seat is filled first, also when the voters grow in number. While a seat has no member and its voter is not yet missed, no change begins, for 10 s at most.

**Test.** `VacatedSeatTest`. `SimulationTest` passes over no failure any more.

**Cost.** A `drain` waits for a voter that is joining or moving.
