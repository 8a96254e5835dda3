# A long backup outgrows the memory

**Found by:** a review of the manual (a model).

**How it showed:** With a heap of 256 MiB, `restore --check-only` ran out of memory on three weeks of a load every second, 1.8 million versions. It read one day's. The default heap is half the machine.
The message advises `--memory`, which `backup` and `restore` lack. `PERMACODE_JAVA_OPTS=-Xmx...` does it. Nothing is lost.

**Cause:** `Backup` held every version's record and every run's index. By reading, a `backup` that writes afresh held all the records too.

**Fix:** Both lists are read and written in pages, and a restore or a check spools them by shard. [The design](../backups.md) has the figures.

**Test:** `LongBackupTest`, which ran out of memory before.
