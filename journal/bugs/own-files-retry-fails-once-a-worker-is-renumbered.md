# An `--own-files` rerun fails once a worker is renumbered

**Now a limit. Found by** an independent tester (a model). 0.5.0 has it too.

**How it shows.** Workers are restarted with one more root, and a finished hour is run again. It is refused, since a file "belongs to part 1/2". In the tester's runs its notes then stopped readers; in a later one they did not. The next revision is loaded as usual.

**Cause.** A part's number is its worker's rank by id, and that id is a digest of the roots, the address and the first seed.

**No fix was tried.** Each worker could say which part its `--out` has, but not where they share one.

**Test.** `verification/known-issues/cases/fixed/own-files-retry-fails-once-a-worker-is-renumbered.sh` pins the refusal, and that the next revision then loads the hour.
