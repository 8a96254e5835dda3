# New node's drain is undone

**Found by:** an independent tester (a model).

**How it showed:** A new node dies just after it is admitted, before it has stored its id. The operator drains it, and 'status' shows no replicas on it. When its service starts it again, with the same folder, the drain is undone and it is given replicas. With one replica, it then has the only copy of some strings, though the operator was told that it may go.

**Cause,** from reading the code: Admissions.isUnchanged takes any Join without an id for a new machine, and a node stores nothing of itself before it joins.

**Fix:** An empty folder draws a ticket and stores it before it joins. The member keeps the ticket, and only another ends a drain. It needs format level 5.

**Test:** `NewNodesDrainTest`.
