# `resume` asked for nodes that had been replaced

**Found by** an independent tester (a model), on real processes. Case: `resume-needs-nodes-that-are-gone`.

**How it showed.** All holders of a shard were replaced after a backup of `catalog/`, which was then restored. Running nodes had every string, but `resume` was refused, and its advice ended in giving the dictionary up.

**Cause.** It asks the holders that the old catalog names, and no replica moves while a dictionary is stopped. An empty node at such an address fetches its shards from whoever has them, but nothing said so.

**Fix.** The refusal names the holders and that step, and so does the manual. The step is still the operator's: to move replicas before `resume` would change a catalog that may yet be put aside.

A second tester found that a holder which runs through the restore keeps the lost placement until `resume`, and so can block it (case: `running-holder-blocks-resume`). A restart cures that, and the
refusal now says so. Healing it unaided was not tried.

**Test.** `MovedShardsTest.resumeTellsHowToStandInForAHolderThatWasReplacedSinceTheBackup`. `aDrainedHolderThatRunsThroughARestoreLetsResumeGoOn` is expected to fail.

**Cost.** None.
