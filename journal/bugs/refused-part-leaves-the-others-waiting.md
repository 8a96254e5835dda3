# A part that was refused its folder left the others waiting

**Found by** an independent tester (a model).

**Showed as** the other parts of a load waiting for their whole `--timeout`, with no word of the reason.

**Cause.** Only a refusal of the input was passed on to the load.

**Fix.** So is a refusal by the output folder.

**Test.** `RestatingTest.aPartThatIsRefusedItsFolderEndsTheOthers`.

**Cost.** All of the parts must then be run again. A part that can't write its first claim ends before it has called the cluster, so the others wait as for one that has not begun. It may yet be run on another machine.
