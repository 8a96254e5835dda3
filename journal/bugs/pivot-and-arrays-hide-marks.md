# pivot-and-arrays-hide-marks

Found by an independent tester (a model), reading the code.

**How it showed.** Spark decoded another dictionary's codes after `pivot`, `stack`, a scalar subquery, `array_sort`, `array_union` and their like.

**Cause.** `Sources` did not list them among what passes cells on.

**Fix.** It does. It follows only a pivot's values, and only the field of a `stack` that is asked for, so that codes beside them are not refused.

**Test.** `MarkChecks.marksAreFollowedThroughPivotsSubqueriesAndArrays`.

**Cost.** None.
