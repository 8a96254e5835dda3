# A witness in trouble stops more reads than it must

These are open. Independent testers (models) found them on real processes. Each test is in `WitnessStallsTest`, and is expected to fail.

| Shows as | Cause | Test |
|---|---|---|
| After an election during an outage of the witness, "latest" is refused though every voter is up. 0.6.0 answered. | A new leader gives no "latest" before a round of its own with the witness. | `theLatestOutlastsAnElectionWhileTheWitnessIsDown` |
| The witness's writes slow down and then hang, for every node. The leader may hand over to a voter that can't write either, which leads to the row above. | A voter's mere read of the witness is its proof for 4 s, and the leader waits a fixed 5.5 s for proofs to lapse. | `alsoIfItsLastWriteWasSlow` |
| With one voter and the witness down, "latest", names and decodes are refused. 0.6.0 answered. | The leader can't rule out [a second majority](replaced-voter-makes-a-second-majority.md). | `andTheLossOfAFollower` |
| With two voters down and a witness that is full, pinned reads are refused. | A lease from the witness first needs a note there. | `alsoIfTheWitnessTakesNoWrites` |
