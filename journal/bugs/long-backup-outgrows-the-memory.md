# A long backup outgrows the memory

**Found by:** a review of the manual (a model).

**How it shows:** With a heap of 256 MiB, `restore --check-only` runs out of memory on three weeks of a load every second, 1.8 million versions. It reads one day's. The default heap is half the machine.
The message advises `--memory`, which `backup` and `restore` lack. `PERMACODE_JAVA_OPTS=-Xmx...` does it. Nothing is lost.

**Cause:** `Backup` holds every version's record and every run's index. By reading, a `backup` that writes afresh holds all the records too.

**Open:** No fix was tried. The records are already in pages, but the check and the restore go shard by shard, so each shard's segments would have to be spilled to disk first.

**Test:** `LongBackupTest` expects the fault. It doesn't cover `backup`.
