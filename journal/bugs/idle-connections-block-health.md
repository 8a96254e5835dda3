# Some hundred idle connections keep others out of a node's HTTP port (open)

- **Found by:** A developer (a model), as what remains of [four-bytes-block-health](four-bytes-block-health.md).
- **Steps:** Start a node with `--memory 256m` and `--http`. Open 500 connections to that port, send one byte on each, and ask for `/health`.
- **Shows as:** The node hangs up without an answer, until the others close or their 30 s run out. A supervisor may take it for dead.
- **Cause:** `Monitor` allows one connection for each 512 KiB of heap, and at most 2,048 (`WebServer.allowConnections`). At that limit the JDK's
  server closes the newest connection, and has no way to close the idlest.
- **Meanwhile:** Let only monitoring reach the port.
- **Fix to try:** Serve the port with Netty, and at the limit close the connection that has waited longest without a whole request.
- **Test:** `IdleConnectionsTest`, expected to fail.
