# A restore deleted the files of a stopped dictionary

**Found by** an independent tester (a model). Case: `restore-deletes-a-stopped-dictionarys-files`.

**How it showed.** On an old catalog a stopped dictionary was dropped, and its backup restored. With no `resume` every node deleted the dropped files, so the newest catalog could not be put back.

**Cause.** `Drops` took any dictionary that was not stopped for one that takes loads.

**Fix.** A pulse says which dictionaries are held. Files go only once one is neither stopped, held nor being restored. A `restore` straight after such a drop is also no longer refused for files that the drop covers.

**Test.** `HoldsAndStopsTest.aRestoreThatIsNotResumedDeletesNoFilesOfAStoppedDictionary`.

**Cost.** The disks hold both copies until the `resume`.
