# A partition passed without one of its parts

**Found by** `OverlappingRunsTest`, at seed 100615. The seed did not repeat, as the store's hash differed in each process, so the cause is from reading the code.

**How it showed.** A reader of one partition got only the second part's file.

**Cause.** A `forget NOTE` that overlapped the first part took its note in the partition, and the part then published only in DIR. Readers looked for parts in DIR, and for notes only in the partition.

**Fix.** A partition needs the manifest of each part whose manifest in DIR names it.

**Test.** `NotesTest.aPartitionMissesAPartWhoseNoteThereWasForgotten`.
