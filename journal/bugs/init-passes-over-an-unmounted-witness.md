# Init took an absent witness for an empty one

**Found by** an independent tester (a model). Case: `init-passes-over-an-unmounted-witness`.

**How it showed.** With the seeds' volumes and the witness unmounted, `init` founded a second cluster.

**Cause.** A missing folder lists as empty.

**Fix.** A named witness's folder must exist, or `init` asks for `--confirm`. An empty mount point still passes, so name a folder below it.

**Test.** `WitnessOptionTest.initIsRefusedWhileANamedOnesFolderIsNotThere`.

**Cost.** The folder must be made before `init`.
