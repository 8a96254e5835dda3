# A dictionary that has lost a shard keeps the cluster unready

**Found by** an independent tester (a model), on real processes. Case: `lost-dictionary-keeps-the-cluster-unready`.

**How it shows.** Every copy of a shard is lost, as with one disk under a dictionary with one replica. A new dictionary takes loads. But `status` says that loads can't commit, the replaced node fails `/ready`, `/restartable` fails, and a drain of that node doesn't end.

**Cause.** No command removed a dictionary, so it counted for ever. To do so unasked would hide a loss that a copy can still mend.

**Fix.** [`drop`](../dictionaries.md).

**Test.** `MovedShardsTest.aClusterIsReadyAgainOnceALostDictionaryIsDropped`.
