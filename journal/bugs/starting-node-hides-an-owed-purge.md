# A node that starts hides the purge that it owes

- **Found by** an independent tester (a model).
- **How it showed.** For about a second of a node's start, `status` and the metrics showed no purge, though that node's files had the erased value.
- **Cause.** The leader charged a silent node with every deadline since it was last heard, but believed any that answered. One that had yet to open the dictionary and take stock reported nothing.
- **Fix.** Until a node has taken stock of each erasure that it has heard of, it reports a purge with no deadline. The leader counts such a node, and one that is still opening, as it did while that was down.
- **Test.** `PurgeDeadlinesTest.aNodeThatStartsOwesItsPurgeUntilItHasTakenStock`, with a planted bug.
- **Cost.** None was measured. A pulse has one more entry for each dictionary that is not yet counted.
- **What is left.** By reading: a node that was cut off, and did not restart, may answer one pulse before it has heard of the erasure.
