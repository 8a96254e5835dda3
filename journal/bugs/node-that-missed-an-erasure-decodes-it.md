# A node that missed an erasure decoded its values

**Found by:** a review of the manual (a model), from which the promise had been taken.

**How it showed:** One of three nodes is cut off or paused, and `erase` names it as unreached. A reader of an earlier version then got 78 of 200 erased values from it.

**Cause:** A pinned read needs no leader, so such a node has no reason to refuse.

**Fix:** Every decode names the newest erasure, and a node fetches that or fails. A client asks the leader for it whenever its last word is 4.5 s old (`LastErasure`), and `erase` takes at least so long if it leaves a node unreached.
With no leader the client takes the latest that any voter knows. A node that hears no leader also goes by the witness.

A lease on the node was the other choice. It would end the pinned reads that are promised while most voters are down. What is left is [a node and a reader that both hear nothing](node-that-hears-nothing.md).

**Test:** `ImportAndEraseTest.aNodeThatIsCutOffFromAnErasureDecodesNothingForAReaderWhoIsNot`, `CutOffNodeTest`.

**Cost:** One request to the leader every 4.5 s for each dictionary that a client decodes. Decodes wait for an election, up to 4 s, and with no leader for 1 s in every 4.5. It relies on clocks that run at about the same rate.

**Since then** [a lease on the node](../leases.md) has replaced this, and `LastErasure` is gone.
