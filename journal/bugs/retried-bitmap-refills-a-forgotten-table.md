# A retried bitmap refills a forgotten table

**Open. Found by** an independent tester (a model), at 40c2edec, in two runs of two.

**How it shows.** A table is deleted and forgotten. A retry of `bitmap` fills it again, with no `--reopen`. So does 0.5.0.

**Cause.** `Change` does not ask whether the folder is closed for `bitmap` and `export`.

**Test.** `verification/known-issues/cases/retried-bitmap-refills-a-forgotten-table.sh` is expected to fail.
