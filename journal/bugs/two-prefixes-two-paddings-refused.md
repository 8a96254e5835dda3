# Two prefixes were refused for having a padding each

**Found by** an independent tester (a model), trying the fix that caused it. It was never released.

**How it showed.** `user_101` in `CHAR(20)` refused `anon_101` in `CHAR(32)`, though no id could be in both.

**Cause.** [A numbered id's padding](padding-around-a-wrapped-id.md) was noted by its length alone, and its quotes by nothing.

**Fix.** Details are rivals only within one size, so the size now has 20 bits of the hash of the prefix in lower case.

**Test.** `RulingTest.eachPrefixMayHaveAPaddingOrQuotesOfItsOwn`.

**Cost.** Two prefixes whose hashes agree, about one pair in a million, are still refused so.
