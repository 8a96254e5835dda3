# A lease from the witness forgets an erasure that the standby has heard of

- **Found by** an independent tester (a model).
- **How it showed.** A standby had hidden a value, and the witness was then put back from before that erasure. With a leader the standby decoded nothing. A voter that restarted alone decoded the value.
- **Cause.** A lease from the witness added only the leader's last word, which a restart forgets, and never the lists that the node's own catalog had noted.
- **Fix.** It now adds those. Most nodes have no catalog, so a leader also writes an empty `.missed` file for each list that it has heard of and can't find.
- **A bug of the fix.** The mark stays for ever, and a waiver was for one copy only, so after `--erase-again` every later standby decoded nothing. A second tester (a model) found that. A waiver now also names the copy's resume, which its later backups have (`WitnessLeasesTest.norDoesOneOfACopyThatHasWaivedAList`).
- **Test.** `WitnessLeasesTest.aVoterGoesByTheListsThatItsOwnCatalogHasNoted` and `aLeaderTellsTheWitnessOfThemSoThatNoOtherCatalogIsNeeded`.
- **What is left.** A node that is no voter, and has restarted, knows only what the witness tells. If the witness has gone back and no leader has run since, nothing that it reads tells of the erasure.
