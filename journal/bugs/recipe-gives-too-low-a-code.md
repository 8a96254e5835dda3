# `resume` took too low a code

**Found by** an independent tester (a model), reading the code. Cases: `recipe-gives-too-low-a-code`.

**How it showed.** The manual's recipe missed outputs behind a link, and `resume` took its number from a client that had seen more.

**Cause.** `find` ran without `-L`, and `resume` never read the state folder.

**Fix.** It does now, and the recipe follows links. The manual says that manifests of format 1 hold no size.

**Test.** The command's `HistoryTest.aCommandThatHasSeenMoreRefusesARestoredCluster`, and the node's `LostHistoryTest`.

**Cost.** None.
