# Readers ran every node out of memory

Also readers-end-every-node.

**Found by:** an independent tester (a model), reading the code.

**How it showed:** Some hundred decodes of long values at once, or one such reader that was killed or paused, ended all nodes with OutOfMemoryError.

**Cause:** Only requests were counted. A small request's answer of 2 MiB was parked for up to 30 s outside any budget, and a closed connection's requests were
still answered.

**Fix:** Every reply is counted until it has left (`ReplyBudget`). A decode reserves its answer first, and waits without a thread. Other clients' requests are
refused before their work while unfetched answers fill their budget. A connection has room only while it holds less than is left. Holders that stall give way
after 5 s, and requests of a closed connection are not begun. Requests between nodes are counted and never refused for this, since a failed copy costs a load a
strike.

With that alone, most of 300 readers timed out: a node that waited for room seemed idle, so they gave their calls up and sent them again, and it answered
both. Now a wait counts as work in a probe, and a cancelled call is announced with a FORFEIT frame, which earlier releases pass over. That
was not enough: each refusal was a strike, at which all of the client's other lookups at that node started again. They now keep their places.

**Test:** `OverloadTest`, `CallersRoomTest`, `SharedStrikesTest`.

**Cost:** On a small node, one connection has only a few decodes under way at a time: four at 320m.
