# A late file is refused once a restatement's manifest has been amended

**Open.** It refuses sound work, and gives no wrong count.

**Found by** the model that fixed [staged-hours-and-links](staged-hours-and-links.md), as a lead. A test of the real commands showed it.

**Showed as** exit status 1, "was to get files of this command", for each later run of an hourly load with no `--id`. It takes these steps:

1. The load fails on `_temporary`, and another job then restates two days.
2. A late file comes for one of those days.
3. Before that file is loaded, the other day is deleted and given to `forget`.

Without the last step the file is loaded.

**Cause.** Files that are older than a restatement count as the failed load's staged ones. A restatement's time is that of its manifest's file (`Arrears.lastRestatementSince`), and `forget` writes that file again.

**Fix.** None was tried. The manifest would have to record when it was first written, by the clock of its store, and keep that through each amendment. Until then, load the late file with an `--id`.

**Test.** `RestatingTest.aFileThatCameAfterARestatementIsNotTakenForAStagedOne`, whose amended case is expected to fail.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
