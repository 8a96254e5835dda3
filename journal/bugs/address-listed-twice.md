# An address that was listed twice failed commands

**Found by** giving the aged benchmark's workers one node's address, followed by the seeds.

**How it showed.** With `--cluster B,A,B`, a client threw `IndexOutOfBoundsException` as soon as a node named the leader, or any but the first address answered. It is in 0.4.0 too.

**Cause.** `CatalogClient` moves the leader to the front of its list, drops repeats, and cuts the result to at least the old length. With a repeat there were too few.

No answer was wrong. A client takes one voter's word and counts nothing. Nodes refuse seeds that repeat, and `Roster` counts a majority by the voters' ids, so two names for one voter are one vote.

**Fix.** The list has no repeats from the start.

**Test.** `RepeatedAddressTest`.

**Cost.** None.
