# Another dictionary's codes pass where nothing tells them from ours

- **Found by:** independent testers (models)
- **How it showed:** Code 1 of a dictionary of devices decodes to the first user.
- **Cause:** Codes are dense, so every dictionary has the same small ones. Only a mark says whose they are, and other programs drop or copy marks.
- **Fix:** None is possible for the cases below, in which no values are beside the codes. Each has a sound twin with the same bytes, which the manual promises to take. One neighbour was fixed: a Spark session that has only the
  SQL functions now corrects the marks that it writes (`VerifiedChecks.aSessionThatHasOnlyTheFunctionsWritesNoMixtureUnderOneMark`).

| The wrong codes | The sound twin | The test that is expected to fail |
|---|---|---|
| In a pipe, or text away from its manifest | `load --out -` piped into `decode` | `SameBytesTest.anotherDictionarysCodesAreRefusedAwayFromTheirManifest` |
| Copied with ours by a Spark that runs none of our code | Its copy of ours alone | `VerifiedChecks.aMixtureThatPlainSparkHasCopiedIsRefused` |
| In Python, under our mark and seal, and equal to the sealed codes in every row | The table that the call gave | `PythonPackageTest.anotherDictionarysCodesAreRefusedEvenIfTheyEqualOurs` |

A file that pyarrow has joined is now refused with its sound twin, since [its mark is a copy](../marks.md#a-copied-mark-passes-nothing). The tests are `CopiedMarksTest` and `FooterChecks.aCopiedMarkPassesOnlyCodesThatHaveTheirValuesBesideThem`.

**Values beside the codes do tell,** where a file has them. Python's `decode`, `permacode mark` and [the command's `decode`](decode-ignores-the-values-beside-codes.md) check those. So does Spark's `decode` (`VerifiedChecks.soIsOneWhoseValuesTell`).
