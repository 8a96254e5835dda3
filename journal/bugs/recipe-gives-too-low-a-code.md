# `resume` took too low a code

**Found by** an independent tester (a model), reading the code. Cases: `recipe-gives-too-low-a-code`.

**How it showed.** The manual's recipe missed outputs behind a link, and `resume` took its number from a client that had seen more.

**Cause.** `find` ran without `-L`, and `resume` never read the state folder.

**Fix.** It does now, and the recipe follows links. The manual says that manifests of format 1 hold no size.

**Test.** The command's `HistoryTest.aCommandThatHasSeenMoreRefusesARestoredCluster`, and the node's `LostHistoryTest`.

**Cost.** None.

## A table of two dictionaries

A manifest's `size` is that of its own load, so for a table with users and then campaigns the recipe gave 2, and `resume user_id --after 2` passed on 1,000 codes. The next load gave the lost hour's codes to other users.

The recipe now reads every column's mark. And a code below the surviving size is refused, since it can't be the highest. That refusal names no number: whoever typed the surviving size next would give the lost codes again.
`HistoryTest.theRecipeFindsTheHighestCodeOfAnyColumn` and `OldCatalogTest.aCodeBelowThoseThatSurviveIsRefusedAndGivesNoVoterUp` test them. `--after 0` is no longer a short form of `--nothing-lost`.
