# A relay's cut link strikes sound nodes

**Found by:** an independent tester (a model).

**How it showed:** 34 nodes. One of them, which happens to be its group's relay, is cut off from the nodes that don't vote. The leader and the clients reach every node. Every 12 s 'status' then calls up to 28 sound nodes down and says that loads can't commit, and loads strike sound nodes. The cut-off node is shown as up, and stays the relay.

**Cause,** from reading the code: Branch.takeIn counts the time that a question waits at the relay as the node's own (Question.noteWait). Poll.end then fails and suspects the node without asking it directly. The relay, which answers with empty lists, is never suspected, so Relays.relayFor keeps it.

**Fix:** A question that has waited at a relay for half of its time is asked directly, and only that can fail (`Poll`). If the node then answers sooner, the relay is suspected.

**Test:** `TreeTest.noNodeFailsForARelayWhoseLinksAreSilent`, which failed for 31 nodes. The tester's script, with 34 processes, then saw no node called down and no strike in 97 loads.

**Cost:** With over 32 nodes, a frozen one gets its first strike up to half as long again later.
