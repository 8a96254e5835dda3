# A `resume` outlived its history

**Found by** an independent tester (a model), reading the code. Cases: `abandoned-resume-eats-versions`, `put-back-after-a-resume`.

**How it showed.** The voters got the catalog of a drill, in which a high code had been resumed. Nodes took later real versions for given up, and deleted them. And after one dictionary's `resume`, `status` still advised putting the newest folders back, whose strings were gone by then.

**Cause.** A lost version counts as given up by its size alone. The advice was stored with the evidence.

**Fix.** Nothing is given up in a dictionary that is stopped, which a copied catalog's all are, and `resume` must cover every lost version that a node still has. The advice is given only while every dictionary is stopped. A drill's catalog that comes back [without a trace](restored-snapshot-gives-codes-again.md) is still believed.

**Test.** `OldCatalogTest.aCopyOfACatalogThatWasResumedInADrillGivesNoLaterVersionUp`, and the node's `LostHistoryTest.nodesCloseEveryDictionaryUntilItIsResumed`.

**Cost.** None.
