# A copy with more shards blocks the word on a move

**Found by** the test of format 6's stored cluster, which starts copies of the nodes' folders.

**How it showed.** A dictionary had a copy with more shards beside it, and the voters' folders were copied. `resume --nothing-lost` was refused, for every dictionary of the cluster: "A node or the witness has seen codes of 'growing' up to 8", though 'growing' had 12.

**Cause.** A resume must go on above its twin's highest code, since the twin may have kept versions that the original has lost. `--nothing-lost` names no code, which counts as 0, and the twin's code was compared with that even when the dictionary had it.

**Fix.** The twin's code counts only if the dictionary lacks it (`Copies.highestCodeLackedOfTwin`). A resume with `--after` must cover the dictionary's own size anyway, so it is judged as before.

**Test.** Both tests of `StoredCopiesTest` failed without it.

**What is left.** The word gives the stopped copy an empty version, after which it can't catch up. The refusal says to restore it afresh, and the manual states that limit.
