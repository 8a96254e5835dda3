# Nulls for values that have codes

Cases: rerun-part-gives-only-nulls, crew-rerun-takes-invalid-rows, mark-vouches-for-missing-codes.

**Found by** an independent tester (a model), reading the code.

**Showed as** 1,000 nulls in 1,000 rows from a part that was run again on the wrong column, and a marked table that counted 600 of 1,000 users.

**Cause.** The share of invalid rows is of all parts' rows, and the catalog keeps no counts, so a part's rerun was not checked. Nor was a crew's.
`mark` passed over nulls.

**Fix.** A version does keep the ids of its runs. A part that exceeds the share adds one more run (`Excess`), which has no strings, and whose id ends in a hash of the
part and its two counts. A rerun may exceed the share only if the version has that id. So it holds for every interface, and needs no new format. A crew's
rows are added up from its receipts. `mark` refuses a null beside a value that has a code.

To refuse every such rerun would have left a part that had lost its answer with no way on. To look for the earlier run in `--out` covered only the command.

**Test.** `RuleTest`: `aRerunOfOtherInputIsHeldToTheShareToo`, `aCrewsRerunIsHeldToTheShareOverAllOfItsRows` and
`aPartWithACrewMayExceedTheShareAgainAsItDidBefore`. `RestatingTest`.

**Cost.** For each such part, one more request to each node and eight bytes in the version's record. One that an earlier release committed can't be run again, and must use `encode`.

**No fix** for that (rerun-of-old-part-is-refused). Take two loads of an earlier release whose other part has the ids 1 to 100. In one, this part was `1 2 x`, and in the other
`1 2 3`. Their versions have the same strings and nothing else of the parts' rows. A rerun with `1 2 x` is right for the first and has lost a user in the second, so
whatever lets it pass brings this bug back.
