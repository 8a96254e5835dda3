# Alters hid another history's rule

**Found by** independent testers (models), and the simulator's `HistoriesDrill`. Cases: `two-alters-hide-a-restores-lost-rule`, `backup-of-a-held-restore-hides-a-lost-rule`, `alter-after-a-restore-elsewhere-stops-every-dictionary`.

**How it showed.** After a few alters of a stopped or held dictionary, `resume` passed without a lost `--as`, and an id got a second code. A late node's rule was ignored alike. With two lost rules it asked for each in turn. And lost alters that had undone each other stopped everything at a later `alter`.

**Cause.** Rules of different histories were ordered by their counts of alters.

**Fix.** The catalog keeps a digest of the rule that went with each of its last 256 numbers, and so does a backup. A lower number is old only if its digest is that one, or a resume has answered for it.
`resume` names the rules of all lost histories at once, and passes every number in the witness. Not counting a stopped dictionary's alters was rejected: its own last entry would then look lost.

**Test.** `RulesOfOtherHistoriesTest`, and `LostRuleTest.soDoesOneThatTurnsUpAfterMoreAltersThanWereLost`. Run alone on one node, the drill failed this way in 11 of 400 seeds before the fix.

**Cost.** Up to 2 KB for each dictionary. It needs format level 5.
