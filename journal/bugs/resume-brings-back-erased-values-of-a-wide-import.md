# A resume brings back the erased values of a wide import

- **Found by** an independent tester (a model).
- **How it showed.** Codes 51 to 100 were retired, and 20 of their values erased. A restore imported codes 51 to 400 in one step, and hid all 20. Its `resume` committed the erasure without most of them, and they decoded from then on.
- **Cause.** Hiding went by a string's code, and the commit searched *positions* up to the retired range's end. An import's strings lie in the order of their hashes.
- **Fix.** [A list goes by value](../erasure-by-value.md), and the commit searches whole versions with the test that hides. For lists of format 6, the search now covers all of an import that the range touches, and ends in the same test as the hiding (`ErasedFingerprints.hits`).
- **Test.** `ValueErasuresTest.aResumeErasesAllThatAWideImportHid` and `soItDoesByAListOfFormatSix`.
- **Cost.** None beyond the design's.
