# A lost list passed `status`, and decodes blamed the node

**Found by** an independent tester (a model).

**How it showed.** The witness had lost an erasure's list, and an older backup was restored. It rightly decoded nothing, but `status` was clean and the log silent. One decode in three said only that the node "did not answer in time".

**Cause.** `status` told only of lists that were yet to be written. And the client kept only each node's last failure, which the deadline could cut short.

**Fix.** `status` names each dictionary that lacks an erasure whose list is lost or was never written by an earlier release. It tells of a damaged list once a decode has met it. The leader logs a list that it can't pass on. The client keeps what a node said before a try that the deadline ended.

**Test.** `LostErasuresTest.statusTellsOfARestoreThatCannotReadAListUntilItIsPutBack`, the one after it, and `DatedErasuresTest`.

**Cost.** A decode still waits out its `--timeout`, since another cluster may write the list meanwhile. `restore` itself says nothing of it.
