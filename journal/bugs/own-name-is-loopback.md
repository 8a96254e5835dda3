# A node listened on loopback under the machine's name

**Found by:** an independent tester (a model), reading the code.

**How it showed:** Where /etc/hosts gives the machine's name 127.0.1.1, no other machine reached the node, and nothing said why. The manual's credential also
lacked the host's name.

**Cause:** The name was bound as it resolved.

**Fix:** Every port that may be reached from elsewhere logs the cause and the cure, and the manual gives --host. A refusal would break clusters on one machine
that go by its name, and binding every address would open more than was asked for.

**Test:** `NodePortsTest.aNameThatStandsForLoopbackIsPointedOut`.

**Cost:** None.
