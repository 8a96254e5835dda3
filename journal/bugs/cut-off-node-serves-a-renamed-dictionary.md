# Cut off node serves a renamed dictionary

**Found by:** an independent tester (a model).

**How it showed:** A credential may use only the dictionary 'd'. One of three nodes is cut off from the others, and 'd' is renamed to 'private', which ends that credential's right to it. Through the node that is cut off, it still decodes the values, for as long as the cut lasts.

**Cause,** from reading the code: The limit is checked against the name in the node's own topology, which has no lease.

**Fix:** A client now [confirms a name with the leader](cut-off-voter-gives-the-old-name.md), so the command is refused. A node that hears no leader reads the witness, and refuses such credentials for a dictionary that it shows as renamed or dropped. [One that hears neither](node-that-hears-nothing.md) can't know.

**Test:** `MissedRenameTest`. `KnownIssuesTest.staysFixed` runs [its script](../../verification/known-issues/cases/fixed/cut-off-node-serves-a-renamed-dictionary.sh).
