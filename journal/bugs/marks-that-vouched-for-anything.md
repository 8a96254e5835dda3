# Marks that vouched for codes which they never had

**Found by** those who wrote the checks on marks (models), reading the code.

**How it showed.** In tests of Spark's `decode`, any code passed under the mark of an empty version, and in a file with no statistics. Code 1 of two histories
passed in a file that Spark had written from both. The gateway's JSON `decode` took any code under any mark of the dictionary's history.

**Cause.** Size 0 also meant "not known". Spark took the highest code from statistics alone. No mark could vouch for nothing. The JSON call compared only histories.

**Fix.** `Mark.vouchesUpTo`, which every interface uses. Size 0 is unknown only after version 0 and with no eras, as in the first release. Version 0's mark vouches
for no code, and is also that of codes that share none. Codes of the first release whose version is not known get the size 2^63 - 1 instead. Giving version 0 a false size
was tried first, and undone: the fault check holds a mark to its version's true size. Spark reads the column where statistics are missing.

**Test.** `MarkChecks`: `theMarkOfAnEmptyVersionVouchesForNoCode`, `aFileWithoutStatisticsIsHeldAgainstItsMarkToo` and
`codesThatShareNoMarkAreWrittenUnderOneThatVouchesForNone`. `MarkTest.version0VouchesForNoCodeAndAnUnknownVersionForAny`. `JsonTest.aMarkVouchesForNoLaterCode`.

**Cost.** One more read of such a column. The second and third releases stored "not known" as version 0's mark: in the claims of unfinished outputs, and in what they
made of the first release's Spark files. To read those codes now takes `--assume-same`.
