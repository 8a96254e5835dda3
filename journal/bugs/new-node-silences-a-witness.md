# The last witness was refused unheard

**Found by** an independent tester (a model), reading the code. Cases: `new-node-silences-a-witness`.

**How it showed.** A restored catalog gave a forgotten member's id to an empty node. The real one was refused as a copy, and its versions' codes were given again.

**Cause.** Only pulses to members carried evidence.

**Fix.** The leader asks a folder what it has seen before it refuses it. Copies now stop loads by themselves, so the cases were run with their folders linked instead of copied, which doesn't show.

**Test.** `AdmissionsTest.aFolderWhoseIdIsTakenIsHeardBeforeItIsRefused`.

**Cost.** None.
