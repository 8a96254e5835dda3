# A node that was cut off forgot what the witness had told it

**Found by** a developer (a model), from the code.

**How it showed.** The witness told a node of [a rename that it had missed](cut-off-node-serves-a-renamed-dictionary.md). Then its share was unmounted, and the node went by the old name again.

**Cause.** Each reading replaced the last, even one that had no entry of the cluster.

**Fix.** A cluster's last entries stay until newer ones are read, or the leader is heard.

**Test.** `CutOffNodeTest.itKeepsThatInMindWhileTheEntriesAreOutOfSight`.
