# Exit status 0 before the output is on disk

Cases: output-is-not-flushed.

**Found by** an independent tester (a model), reading the code.

**Showed as** no `fsync` of a file or its folder in a trace of `load` and `bitmap`.

**Cause.** Flushing needed `--sync`.

**Fix.** It is the default, and `--no-sync` turns it off. Every folder above `--out` is flushed, whichever run made it. `forget` flushes too. A file system that can't flush a folder (EINVAL) no longer fails the run.

**Test.** `FlushingTest`.

**Cost.** One flush for each file and folder. `bitmap` of 20,000 groups took 12.9, 15.0 and 13.7 s, against 6.7, 4.7 and 4.5 s with `--no-sync` (ext4, four cores, with other work on them and on the disk).
