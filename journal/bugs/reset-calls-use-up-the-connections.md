# Reset connections counted for ten minutes

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** After 2,060 callers had reset their connections, the gateway hung up on everyone. So did a node's HTTP port.
- **Cause:** `HttpExchange.close` swallows a failed flush or drain, and leaves the connection on the server's list.
- **Fix:** `Dispatcher` flushes the answer and reads the rest of the request itself, so the failure reaches the server.
- **Test:** `JsonOverloadTest.callersThatResetTheirConnectionsLeaveNoneBehind`.
- **Cost:** None.
