# An abandoned history's `resume` gave up the history in use

**Found by** an independent tester (a model), reading the code, and reproduced in the simulator.

**How it showed.** A catalog is resumed, put aside for an older one, and that is resumed too and takes loads. The first catalog comes back from a snapshot, beside the newest data.
Its `resume` covered the later codes, so nothing stopped, and the nodes gave up the confirmed versions.

**Cause.** Any `resume` that a node had not seen counted as the operator's later word. Two histories that were resumed equally often also had one digest.

**Fix.** If the node has seen a `resume` that the catalog lacks, only one that this leader takes after hearing of it forgives the node's milestone.
If only the abandoned history was resumed, nothing tells: its nodes look like those that were down during a rightful `resume`. The history in use can have got there
only by [a restore that leaves no trace](restored-snapshot-gives-codes-again.md), since any other needs a `resume`.

**Test.** `OldCatalogTest.anAbandonedHistoryThatWasResumedTooGivesNoLaterVersionUp` and `oneResumeIsEnoughAfterARestoreThatLosesAnEarlierOne`.

**Cost.** If a restore loses a `resume`, a node that has seen it and is down during the next one may stop loads again when it returns.
