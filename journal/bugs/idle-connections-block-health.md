# Some hundred idle connections kept others out of a node's HTTP port

- **Found by:** A developer (a model), as what remained of [four-bytes-block-health](four-bytes-block-health.md).
- **Showed as:** With 500 connections that had sent one byte each, a node of 256m hung up on `/health`.
- **Cause:** The limit was on connections, and at that limit the JDK's server closes the newest.
- **Fix:** The limit is on requests, which are what takes memory. At it, the thread that has waited longest for its caller is interrupted, which closes its connection (`Workers`).
  Connections that send nothing are cheap, and may number 64 for each MiB of heap, or a quarter of the limit on open files. Only that many still keep others out, for 30 s.
- **Test:** `IdleConnectionsTest`.
- **Cost:** None.
