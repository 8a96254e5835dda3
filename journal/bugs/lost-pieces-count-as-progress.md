# A load whose pieces never arrived outlived its timeout

**Found by** one who wrote another fix (a model), by hand.

**How it showed.** A load that named a run which no node had was still waiting after 40 s, with a timeout of 3 s. The test makes one by changing the writer's reports. A node that
loses the pieces each time would look the same to the leader; that was not run.

**Cause.** Each failure starts a new routing. The leader asks the nodes before the writer has delivered under it, and took their answer, "still to build", for work if it came afterwards.

**Fix.** Only an answer to a question that was asked after the delivery counts.

**Test.** `WatchedClientTest.aLoadThatNamesARunWhichNeverArrivesEnds`.

**Cost.** The first sign that a node is building comes up to a second later.
