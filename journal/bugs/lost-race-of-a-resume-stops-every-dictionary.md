# A `resume` that lost its race stopped every dictionary

**Found by** an independent tester (a model), twice in 165 rounds, and then with a proxy that held one write.

**How it showed.** A former original had an unconfirmed load. Its `resume --after` committed just as the new main gave that code. Every dictionary of the cluster stopped.

**Cause.** The resume had lifted the stop, and was above the rival's codes, so the rival did not count as having taken over. The fork was then answered like one with the cluster's own lost history, which stops all.

**Fix.** `Rivals` stops an open dictionary that has a fork, and only that one.

**Test.** `RivalsTest.soDoesOneThatGivesTheCodeJustAsAResumeCommits`, with a planted bug.

**Cost.** None.
