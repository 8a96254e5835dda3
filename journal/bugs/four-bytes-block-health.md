# Four idle connections blocked /health

**Found by:** an independent tester (a model), reading the code.

**How it showed:** Four connections that had sent one byte each kept a node's HTTP port from answering for 30 s.

**Cause:** The JDK's server reads a request on a worker, and a node had four.

**Fix:** Each request has a virtual thread, as in the gateway. Connections are limited by the heap, and only /restartable, which asks the leader, takes turns.
Hundreds of connections needed [another fix](idle-connections-block-health.md).

**Test:** `NodePortsTest.requestsThatNeverEndDoNotHoldHealthUp`.

**Cost:** Fewer than 2,048 connections below 1 GiB of heap.
