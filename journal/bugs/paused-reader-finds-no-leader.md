# A reader that stood still took that for the lack of a leader

**Found by** an independent tester (a model), from the code.

**How it showed.** In the simulator, a reader that reached every voter asked one that was cut off, and was then paused for four seconds. It decoded an erased value, or opened a name's former dictionary.

**Cause.** It gives the leader four seconds before it goes by [the voter that knows most](node-that-missed-an-erasure-decodes-it.md). Its own pause used them up.

**Fix.** In those two searches, no step counts for more than 200 ms.

**Test.** `PausedReaderTest`.
