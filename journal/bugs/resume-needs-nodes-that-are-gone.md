# `resume` asked for nodes that had been replaced

**Found by** an independent tester (a model), on real processes. Case: `resume-needs-nodes-that-are-gone`.

**How it showed.** All holders of a shard were replaced after a backup of `catalog/`, which was then restored. Running nodes had every string, but `resume` was refused, and its advice ended in giving the dictionary up.

**Cause.** It asks the holders that the old catalog names, and no replica moves while a dictionary is stopped. An empty node at such an address fetches its shards from whoever has them, but nothing said so.

**Fix.** The refusal names the holders and that step, and so does the manual. The step is still the operator's: to move replicas before `resume` would change a catalog that may yet be put aside.

Nodes that run through the restore [need no restart](unnamed-running-node-blocks-resume.md).

**Test.** `MovedShardsTest.resumeTellsHowToStandInForAHolderThatWasReplacedSinceTheBackup`. `resumeNeedsNoHolderThatWasReplacedSinceTheBackup` asserts that no such step is needed, and is expected to fail.

**Cost.** None.
