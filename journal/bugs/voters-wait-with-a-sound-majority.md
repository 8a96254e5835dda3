# Voters wait though a sound majority is up

These are open. The project's developers (models) found them, in the simulator and with `bin/faults`. Each test is expected to fail.

| Shows as | Cause | Test |
|---|---|---|
| A voter that restarts after the leader's disk has filled elects nobody. | It waits for an entry that only the full disk has. | `VoterStallsTest.alsoIfOneOfThemRestarts` |
| A voter is lost, the other two are cut off from the witness, and one restarts. [They wait](scenario-leaves-no-voter-a-way-to-fence.md), though other nodes reach it. | Only a voter fences for another. | `VoterStallsTest.andThroughANodeWithNoVote` |
| Five voters whose folders were copied to new addresses, one of them emptied, elect no leader. 0.6.0 elected one. | They can neither hear the missing voter nor [fence it](../fence.md). | `LargeClusterStallsTest.alsoIfOneOfThemIsEmptied` |
