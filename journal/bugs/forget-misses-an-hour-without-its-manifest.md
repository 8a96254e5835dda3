# `forget DIR` missed an hour that expired with its manifest

**Found by** an independent tester (a model). 0.5.0 has it too.

**How it showed.** Hours shared a folder by `--append --id`. One's files and manifest were deleted, and `forget DIR` forgot 0 files. A retry brought the hour back.

**Cause.** `Deletions` knew only the present manifests, and the last entry's.

**Fix.** It also forgets the absent files of any manifest that the log has published and not deleted, and that is not there.

**Test.** `FloorsTest.soIsItWhenOnlyItsFolderIsNamed`.

**Cost.** `forget` reads each folder's whole log.

**Adopted hours.** The log did not name their files. `adopt` now logs them, and for a folder that an earlier release adopted, `forget` retires the id's revision instead. `ForgettingTest.anAdoptedHourThatExpiresWithItsManifestStaysOut` has both.
