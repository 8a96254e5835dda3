# Structs and recursive queries kept only a union's first mark

**Found by** an independent tester (a model), reading the code.

**How it showed.** After `inline(array(struct(…)))`, or in a recursive query of Spark 4, `decode` took another history's codes. Sound codes were written under the first hour's mark, and then refused.

**Cause.** Spark copies a column's metadata into a struct's field and a recursive query's result. `Provenance` followed neither, so it believed that copy.

**Fix.** It follows a column together with the place of the cells in its structs (`Sources.Cells`), so a field takes no mark from those beside it. A recursive query is a union whose
second part leads back to itself. The first fix lost the mark of a struct that was read from files, in a union with built ones (stored-struct-loses-its-mark, by another tester, a model).
A field's own metadata now counts at each step.

**Test.** `MarkChecks`: `marksAreFollowedThroughStructs`, `aStoredStructKeepsItsMarkBesideOnesThatAreBuilt`, `aFieldTakesNoMarkFromThoseBesideIt` and `marksAreFollowedThroughRecursion`.

**Cost.** None. A struct that is read from files or a checkpoint has only the mark that its schema shows.
