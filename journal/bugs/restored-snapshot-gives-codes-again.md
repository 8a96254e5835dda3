# Open: restores that leave no trace

**Found by** an independent tester (a model), reading the code. Cases: `restored-snapshot-gives-codes-again`, `given-up-voters-undo-a-resume`.

**How it showed.** Most voters go back to a snapshot of the device, or to their own old folders, and no running node remembers more. Or the voters that a `resume` went on without return as a majority, while nothing that knows of it runs. Confirmed codes are given again.

**Cause.** Every byte and every time that the running nodes can read is as it once really was, at a restart that had to need no operator.

**Fix.** None is possible without waiting for an operator at every full restart. Waiting for every node would only help where some node was not restored, and would make a restart with one dead node need a command. A node or client that remembers more stops loads when it is heard, and marks keep the two histories apart.

**Test.** `LimitsTest`, expected to fail.

**Cost.** None.
