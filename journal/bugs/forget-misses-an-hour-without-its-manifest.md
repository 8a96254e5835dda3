# `forget DIR` misses an hour that expired with its manifest

**Open. Found by** an independent tester (a model). 0.5.0 has it too.

**How it shows.** Hours share a folder by `--append --id`. One's files and manifest are deleted, and `forget DIR` says that it forgot 0 files. A retry brings the hour back. If no rows are left, `bitmap` takes the folder for empty.

**Cause.** `Deletions` knows only the present manifests, and the last entry's. [`forget DIR --id X`](forget-id-without-its-manifest-ends-nothing.md) reads the whole log, and works.

**No fix was tried.** The log has the evidence: a manifest that it has published, that no later entry has deleted, and that is not there.

**Test.** `OpenIssuesTest.forgettingAFolderCoversAnHourThatExpiredWithItsManifest` is expected to fail.
