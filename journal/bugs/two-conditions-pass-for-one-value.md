# Two conditions passed for one value

**Found by** an independent tester (a model).

**How it showed.** `count --where 'd>=1 and d<=2'` compared `d` with the text `1 and d<=2`, and gave a count.

**Cause.** All that follows the operator is the value.

**Fix.** A value that is not in quotes is refused if `and`, `or`, `&&` or `||` in it is followed by a name and an operator.

**Test.** `ConditionTest`.

**Cost.** A real value of that form needs quotes.
