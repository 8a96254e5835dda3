# Codes that were stored in an array beside other numbers were refused

**Ended by** [marks that fail closed](../marks.md#marks-fail-closed), which replaced the fix and the tests below. Such codes are now refused until the user vouches.

**Found by** an independent tester (a model), trying the fix that caused it. It was never released.

**How it showed.** In Spark, `array(ts, id_code)` was written to Parquet, and a `decode` of its second cell said that rows were added after it was marked.

**Cause.** [An array had come to be marked](lambdas-and-stored-arrays-hide-marks.md), and all of its cells were held to the mark's size.

**Fix.** Only a mark of no code limits an array. A write gives an array that mark whenever its marks don't mix, where a plain column gets the one that they share.

**Test.** `MarkChecks.anArrayMayHoldOtherNumbersBesideItsCodes`.

**Cost.** The shared codes of such an array need `assumeSame` too. An array that a session copied without opening a dictionary keeps one file's mark, and its later codes pass under that.
