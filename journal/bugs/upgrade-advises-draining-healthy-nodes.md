# `upgrade` straight after a start advised draining healthy nodes

**Found by:** an independent tester (a model), reading the code.

**How it showed:** It refused at once, for nodes that were still joining.

**Cause:** A node that had yet to answer counted as down.

**Fix:** It waits until some such node has been silent for 10 s.

**Test:** `SignalsTest.upgradeWaitsForANodeThatIsAboutToAnswer`, `upgradeNamesANodeThatStaysDown`.

**Cost:** The refusal for a node that has just gone down takes up to 10 s.
