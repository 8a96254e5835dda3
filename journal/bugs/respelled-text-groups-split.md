# One group was counted as two

Cases: respelled-text-groups-split, one-typed-group-has-two-names, one-fraction-is-two-groups, glob-misses-respelled-group.

**Found by** independent testers (models), from the manual's limits and public reports.

**Showed as** two groups with a part of the users each, and no refusal: `Spring-Sale` and `spring-sale`, `t` and `true`, `\N` and a null, a zone's name and its offset, `5.0E-4` and `0.0005`. And
`count bitmaps/*/7.roaring` missed a day that had `007`.

**Cause.** `Synonyms` knew too few spellings, and only two that one command saw. A double was named by `Double.toString`.

**Fix.** The kinds `text` and `number` join the others, so the one rule covers them: two names of one value are refused until `--as` says which is meant. Fractions are named in plain digits, and `number` knows
their earlier names. `bitmap` asks when most groups are integers and one is not in the usual spelling.

A second tester (a model) found two faults in this. `number` took any long fraction that a float holds for a widened one, and rounded 1000000.125 (as-number-merges-two-numbers). Names whose
stems end in a digest were not compared (long-text-groups-split); `bitmap` now compares the names themselves, which `count` doesn't have.

**No fix** for a glob that misses a day's `Mail` or `True`. The shell never names that file, and to `bitmap` the day looks like any other. Asking about every capital would refuse most columns. `count --by-name` sees both.

**Test.** `GroupSpellingsTest`, and `ReadingTest.aFractionHasOneNameInEveryType`. `CountsTest` now gives `--as bytes` where it makes a day of one respelled integer.

**Cost.** Postcodes with leading zeros, and names that differ only in case, need `--as bytes`. Files of fractions from floats, or below 0.001, have new names.
