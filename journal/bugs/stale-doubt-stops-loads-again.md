# A voter that had been cut off stopped loads a second time

**Found by** an independent tester (a model), reading the code.

**How it showed.** Most voters started on copies, and one was cut off before the election. The rest stopped every dictionary, and went on. When it returned to vote in a later election, all were stopped again, which undid any `resume`.

**Cause.** It told of its doubts until it had caught up, which it could do only after the election.

**Fix.** It tells them only to a candidate that has no entry from after its gate opened.

**Test.** `StrangersTest.aCopyThatWasCutOffRepeatsNoLossWarning`.

**Cost.** None.
