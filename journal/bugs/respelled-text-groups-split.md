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

A third found that the mended `number` left `299.99` and the third release's `299.989990234375` apart (widened-floats-stay-two-groups). A float holds the second exactly, as it does 1000000.125. So `count --by-name` now
asks where both names occur and no folder has both. `--as number` joins them if the longer has 12 digits or more, and otherwise the older bitmaps must be made again.

The shell never names a day's `Mail` or `True`, but `count` can look for it: in each folder that the glob covered and that lacks the name (`Respellings`). Someone who wants only `mail` says `--as bytes`.
That lists those folders, and reads no file. Where only one folder matches, it looks beside a partition, a number or a date; `mon` and `tue` can't be told from any two folders.

**Test.** `GroupSpellingsTest`, `BitmapFoldersTest`, and `ReadingTest.aFractionHasOneNameInEveryType`. `CountsTest` now gives `--as bytes` where it makes a day of one respelled integer.

**Cost.** Postcodes with leading zeros, and names that differ only in case, need `--as bytes`. Files of fractions from floats, or below 0.001, have new names.
