# `forget NOTE` deleted a finished revision

**Found by** an independent tester (a model).

**How it showed.** A restatement failed just after its entry, and its uploads expired. `forget` deleted revision 1, published nothing and exited with 0.

**Cause.** It carried the entry out first, and then judged by manifests alone whether the run had published.

**Fix.** It judges by the log, first, and never carries out a deletion of data. The log keeps a lost manifest's files for its retry.

**Test.** `PublishingTest.noForgettingDeletesTheRevisionThatAFailedRunWasToReplace`.

**Cost.** A field in the log.
