# Old rows stay beside their restatement

Cases: restated-hour-is-added, recompressed-input-is-doubled, restatement-leaves-a-partition.

**Found by** an independent tester (a model), reading the code.

**Showed as** 1,600 rows for 600 after an hour was exported again under new names, and 2,000 for 1,000 after `gzip`.

**Cause.** A job stayed if no name clashed, though its manifest showed that its input had gone from this run's PATH.

**Fix.** A load that writes beside such a job, and would leave those files, is refused until `--replace-partitions` or `--append` (`Ancestry.orphansOf`). So is one whose input has the stem of a gone one.
It is asked only before the commit, and nothing is deleted on that evidence, as an emptied landing folder looks the same.
The first and third scripts end at the refusal.

A PATH that ended in `/.` hid its link, so `current/.` could be pointed at a new export unnoticed (an independent tester, a model). A path is now tidied wherever that leads to the same place.

**Test.** `RestatingTest`.

**Cost.** Loads from an emptied landing folder into a shared folder need `--append`. Without it, a load reads in full the manifests of the jobs that share its folders.

**No fix** for a restatement from another PATH, a glob's included, under new names. The good run is the same command with the same files, where those are the hour's late rows or the next hour's. Only their user knows which, and
to refuse both would stop every hourly load into a shared folder. `RestatingTest.anInputThatHasGoneFromThePathMayBeRestatedOrAddedTo` ends with that run. A shell that has changed into a link passes on only where it leads, so there `.` is another PATH too.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
