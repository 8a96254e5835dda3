# A scenario left no voter a way to fence

**How it showed.** At 4f0d46d2 seed 350 failed with "two calm minutes left [load-8, ...]". It had passed at d236f994.

**Cause.** The scenario was wrong. It cut the voters n0 and n4 off from the witness. The storm then destroyed the third voter, n1, and restarted n4. Neither survivor could fence n1 off, so n4 waited at its gate and said why.
That is the row "A majority, none of which finds the witness" of [the manual](../../docs/catalog.md#restarting-a-voter). The scenario gave a way back only if no *node* outside the zone was left, and here nodes without a vote were.

**Fix.** One surviving voter gets its way back if a voter is lost for good, all the others are in the zone, one of them has restarted, and there is still no leader after 10 calm seconds.
The rest stay cut off, and loads must finish within the same two minutes. No other run changes.

**Not chosen.** Giving a way back whenever no voter is left outside the zone would excuse clusters that have a leader and must go on. Fencing through a node without a vote would end this wait, but is a new promise and needs new messages.
