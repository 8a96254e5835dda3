# An erasure misses a code that an import skipped

- **Found by** an independent tester (a model), in the manual, which stated it as a limit.
- **How it showed.** A restore imported the later pairs with a gap. The gap's value was loaded again and erased, and a restore of the newer backup decoded it.
- **Cause.** A list named the ranges that a `resume` had retired, and not an import's gaps.
- **Fix.** A list names no ranges any more: a copy searches every version that it doesn't share with the erasing one. The same mistake was in the client, which listed the values that it did not find only after a `resume --after`. It now does so after a gap in a restore too.
- **Test.** `ValueErasuresTest.itReachesACodeThatAnImportSkipped` and `soItDoesIfTheValueWasLoadedAgain`.
- **Cost.** None beyond [the design's](../erasure-by-value.md).
