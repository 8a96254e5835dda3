# Every user of the machine could read and load

**Found by:** an independent tester (a model), reading the code.

**How it showed:** With the default settings, the user nobody read an id and added one.

**Cause:** Every plain-text caller counted as a node.

**Fix:** Without a credential or --insecure, the node, HTTP and Flight ports share `PortSecurity.checkUser`, which lets in the server's own user and root. The
kernel is asked through sock_diag, since /proc/net/tcp lists every socket and a local cluster has very many. That list serves where sock_diag is missing. A
socket that has been closed is reported as root's, so one without an inode is refused.

**Test:** `NodePortsTest.anotherUserIsRefusedAtBothPorts` (as root), `OwnUserAndRootTest`, `OverloadTest.anotherUserOfTheMachineIsRefused`.

**Cost:** Two system calls for each connection or HTTP request. Other users need a credential or --insecure.
