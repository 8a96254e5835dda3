# A relay's cut link strikes sound nodes

**Found by:** an independent tester (a model).

**How it showed:** 34 nodes. One of them, which happens to be its group's relay, is cut off from the nodes that don't vote. The leader and the clients reach every node. Every 12 s 'status' then calls up to 28 sound nodes down and says that loads can't commit, and loads strike sound nodes. The cut-off node is shown as up, and stays the relay.

**Cause,** from reading the code: Branch.takeIn counts the time that a question waits at the relay as the node's own (Question.noteWait). Poll.end then fails and suspects the node without asking it directly. The relay, which answers with empty lists, is never suspected, so Relays.relayFor keeps it.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/relays-cut-link-strikes-sound-nodes.sh), and expects the fault.
