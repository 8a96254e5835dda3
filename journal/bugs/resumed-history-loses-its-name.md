# A name gave its codes again after two restores

**Found by** the simulator's `HistoriesDrill`.

**How it showed.** A restore lost a rename, and the dictionary was resumed under its old name. The newer folders were then put back. Another dictionary of that name gave the same codes.

**Cause.** The catalog had the rename, so it took the name for freed.

**Fix.** A record with a resume that the catalog lacks keeps its claim. The entry of a cluster at other addresses stays for good, and would claim the name at any later rename. So it claims only until some entry has the resume that gave it up. That entry carries the claim on.

**Test.** `WitnessMemoryTest`: `andOneUnderANameThatAResumedHistoryWentOnUsing`, `aHistoryThatWasResumedAtOtherAddressesKeepsItsNameToo` and `aRenameAfterThatHistoryWasGivenUpFreesTheName`.
