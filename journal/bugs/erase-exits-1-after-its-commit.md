# `erase` exits with 1 after its commit

**Found by** an independent tester (a model).

**How it shows.** A restore is resumed on the same witness, and the next command on the original is `erase`. It exits with 1, as for a refusal, but the value is erased there for good. It should exit with 0 or 3, or commit nothing. 0.5.0, which does not stop the original, exits with 0.

**Cause.** `Leader.erase` commits, and only the round with the witness after that finds the rival. The command takes its `HALTED` for a refusal.

**Fix.** `erase` tries the witness before it writes anything, and [every later failure is an unknown outcome](../unknown-outcomes.md).

**Test.** `UnknownOutcomesTest`, and [its script](../../verification/known-issues/cases/fixed/erase-exits-1-after-its-commit.sh).
