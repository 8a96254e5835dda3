# Init took an absent witness for an empty one

**Found by** an independent tester (a model). Case: `init-passes-over-an-unmounted-witness`.

**How it showed.** With the seeds' volumes and the witness unmounted, `init` founded a second cluster.

**Cause.** A missing folder lists as empty.

**Fix.** A named witness's folder must exist, or `init` asks for `--confirm`. So it does on a mount point that `/etc/fstab` has and the kernel lacks. Any other empty folder [looks new](nothing-remembers-the-lost-codes.md), so name one below the mount point.

**Test.** `WitnessOptionTest.initIsRefusedWhileANamedOnesFolderIsNotThere`, `MountTableTest`.

**Cost.** The folder must be made before `init`.
