# Lambdas, kept `WITH` clauses and stored arrays hid marks

**Ended by** [marks that fail closed](../marks.md#marks-fail-closed), which replaced the fix and the tests below. Such codes are now refused until the user vouches.

**Found by** an independent tester (a model), reading the code.

**How it showed.** In Spark, `decode` named users for another dictionary's codes, or two sound hours were written under the first one's mark, and then refused.

| Case | Cause | Fix |
|---|---|---|
| kept-cte-hides-marks | Spark doesn't inline a clause that is used twice and has `rand()` or `input_file_name()`. Its uses are leaves, and Spark 3.5 lifts it above the write. | `Provenance` follows a use to its clause, and a write is looked for below it. |
| transform-hides-marks | `transform` and `arrays_zip` were not on the list of what passes cells on. | They are followed, and `zip_with` too. A lambda's variable stands for its array's cells. |
| stored-array-loses-its-mark | A write marked only columns of integers. | It marks arrays of them too, and their footers are read like any other column's. |
| max-by-takes-its-orderings-mark | Every buffer of an aggregate was followed, and [a field's own metadata](structs-and-recursion-hide-marks.md) had come to count. `max_by` keeps its ordering in its second, so sound codes were refused. It was never released. | Only the first is followed. |

**Test.** `MarkChecks`: `marksAreFollowedThroughAWithClauseThatIsNotInlined`, `marksAreFollowedThroughLambdasAndZips`, `anArrayKeepsItsMarksInFiles` and `aFieldTakesNoMarkFromThoseBesideIt`.

**Cost.** An array has one mark, so the cells of a stored `array(user_code, device_code)` are decoded only with `assumeSame`. An array is [held only to a mark of no code](stored-pair-refuses-sound-codes.md), and only if its file has statistics.

**Still open.** A mark that the user's own alias gave to a computed column, as of `range()`, is lost when that column is stored in an array (stored-array-loses-an-aliases-mark, found by another tester, a model).
Letting the write fall back on the marks of the columns along its plan was tried, and did not help. Probably the optimizer has folded the alias away by then. The last assertion of `MarkChecks.anArrayMayHoldOtherNumbersBesideItsCodes` is expected to fail.
