# Only a metric warned of expiry, and nothing showed which node lacked the list of withdrawn credentials

**Found by:** an independent tester (a model), reading the code.

**How it showed:** Without Prometheus, a cluster would stop unwarned, and a node that was forgotten kept admitting a withdrawn credential.

**Cause:** The leader knew nothing of the credentials of its nodes.

**Fix:** A pulse brings back the date and the length of the list. `status` names the nodes with under 30 days left, and those with a shorter list
than another. Gateways are not members, so it says nothing of them.

**Test:** `OperatorAdviceTest.statusNamesTheNodesWhoseCredentialsNeedReplacing`.

**Cost:** A field that older peers skip.
