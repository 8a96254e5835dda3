# A node that hears only the witness keeps a stopped dictionary's old name

- **Found by** an independent tester (a model), in the manual, which stated it as a limit.
- **How it showed.** After the rename or drop of a stopped dictionary, a node that was cut off from the leader resolved the old name, and went by its credentials, with no bound.
- **Cause.** A stopped catalog may yet be put aside, so it does not rewrite the cluster's record.
- **Fix.** Before it ends the leases, the leader writes an empty mark beside the record (`UnrecordedNames`). The mark names the record's version, so it lapses with the next commit or `resume`, and nobody has to delete it.
- **Test.** `WitnessLeasesTest.aStoppedDictionarysOldNameEndsAtANodeThatHearsOnlyTheWitness`.
- **Cost.** If the newest folders are put back after such a rename or drop, that dictionary's name needs a leader until its next load.
