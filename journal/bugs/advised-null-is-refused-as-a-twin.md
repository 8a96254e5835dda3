# The advised `--null` was refused as an id held twice

**Found by** an independent tester (a model).

**How it showed.** A dictionary held `0` and `000`. `alter --as integer --null 0` said to name `000` too, and that was refused with no way on.

**Cause.** The audit looked for twins under a rule with no nulls. That kept a later `--not-null` safe, but shut such a dictionary out of every kind.

**Fix.** Twins pass if each spelling is a null, and an `alter` that would take one of those nulls back is refused. That costs one lookup, since the held spellings are all among the nulls. The refusal of twins now names this way on.

**Test.** `KindFitsTest.twoSpellingsOfAnIdCanBeGivenUpAsNullsAndMustStaySo` and the one after it.
