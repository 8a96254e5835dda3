# A reader on NFS counted half of a load

**Found by** an independent tester (a model).

**How it showed.** With NFS imitated, one partition was read before an append and the other after it.

**Cause.** The reader asked for the next entry by name, and NFS remembers that a name was absent.

**Fix.** The log is listed.

**Test.** `PublishingTest.aReaderListsTheLogSinceNfsRemembersAbsentNames`.

**Cost.** A listing in place of a lookup.
