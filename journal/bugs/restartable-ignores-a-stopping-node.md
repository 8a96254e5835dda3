# `/restartable` said 200 while another holder was stopping

**Found by:** an independent tester (a model), reading the code.

**How it showed:** A node without a vote served a load for up to 20 s after SIGTERM. A script stopped a second node meanwhile, and shards lost their
majority.

**Cause:** Only the trouble of voters counted.

**Fix:** The trouble of any node that votes or holds a replica counts.

**Test:** `RestartableTest.aHolderThatIsStoppingIsInTheWay`.

**Cost:** A holder whose upkeep keeps failing now holds up a rolling restart, as a voter did.
