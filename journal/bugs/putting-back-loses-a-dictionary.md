# An old catalog was doubted one dictionary at a time

**Found by** an independent tester (a model), reading the code. Cases: `putting-back-loses-a-dictionary`, `known-old-catalog-confirms-loads`, `restored-catalog-forgets-an-alter`, `running-node-keeps-lost-placement`.

**How it showed.** On an old catalog, nodes deleted a quiet dictionary's only copies, other dictionaries confirmed loads, and an `alter` was forgotten without a word.

**Cause.** Nodes remembered only versions, and each lost version closed only its own dictionary.

**Fix.** Nodes also keep a `Milestone`: a place in the log at or after the last change of any rule or placement. A lost version or milestone closes every dictionary. A node deletes nothing until the leader has accounted for its milestone, and no replica moves before the nodes are heard. A `resume` that the node has not seen forgives it. Recording the newest committed place instead would let one folder from a history of mere elections stop everything. Copies now stop loads by themselves, so the cases were run with their folders linked instead of copied, which doesn't show.

**Test.** `OldCatalogTest`, `RestoredVotersTest` for nodes that run on, and the node's `LostHistoryTest`, four of whose tests expected other dictionaries to go on.

**Cost.** Each dictionary needs a `resume`, also after a restore that lost only a move. A new small file on each node, and a field in the pulse and its answer. An `alter` waits for most nodes to sync that file.
