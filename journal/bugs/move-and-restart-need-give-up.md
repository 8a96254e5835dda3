# A voter's move and a second fault needed an operator

**Found by** an independent tester (a model), reading the code. Cases: `move-and-restart-need-give-up`, `lost-leader-during-a-move-needs-resume`, `move-in-a-full-stop-needs-give-up`.

**How it showed.** A voter started at a new address, and the power failed or the leader died before it was taken back in. The catalog waited for `give-up`, or for `resume`. Nothing was lost.

**Cause.** A moved voter starts a new log under a new id before any roster drops the old one. And no log is copied from a voter that has moved.

**Fix.** The new log names the id that it gave up, which then counts as lost, and five voters can spare that. **The other two cases are still open.** They need a moved log to vote, or to be copied from, though it may be a copy whose original runs. That was not tried, since a mistake there
loses confirmed versions, and these cases lose only time. In the first, one of three voters has left its address and another is dead, so the one that is left is no majority whatever the moved log keeps.
In the second, the longest log answers only from an address at which nothing rules out a second process with its id.

**Test.** `UnfinishedMovesTest`, two of whose tests are expected to fail.

**Cost.** A field in the log's first page and in the answer to a survey.
