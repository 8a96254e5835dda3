# Nodes that could not write looked healthy

**Found by:** an independent tester (a model), reading the code.

**How it showed:** Every sync of a pack failed on two nodes of three. Loads failed, while `status`, `/ready`, `/restartable` and the metrics were
clean.

**Cause:** A failed staging was told only to its load.

**Fix:** After one, the node writes a trial file, and again each second while that fails. Meanwhile it is unready and in trouble, and its replicas
count for no majority. The test also showed that, since copying counts as progress, such a load never timed out: each new routing started the count
again. Only the first four now do. Until a load has failed on it the disk still looks well, as does one with room for the trial but not for the load.

**Test:** `SignalsTest.nodesThatCannotWriteAreNamedUntilTheyCan`.

**Cost:** A write of 4 KiB after a failed staging, and a field that older peers skip.
