# An emptied shared folder refused every later hour

**Found by** an independent tester (a model).

**How it showed.** After `rm coded/*` and `forget coded`, each new id needed `--overwrite`, and not only the first.

**Cause.** Only a run without `--append` ended the folder's state of being forgotten.

**Fix.** Where the log has survived, `forget` raises the floor above every revision in it, and nothing more is needed. Where it was deleted too, one [`forget --reopen N`](retry-refills-a-forgotten-hour.md) sets that floor.
Later hours need `--revision N`, as in any restated folder, since that is all that tells them from retries of the deleted ones.

**Test.** `FloorsTest.anEmptiedFolderThatIsFilledAgainTakesNewIdsAndNoOldOnes` and `soDoesOneThatLostItsLogTooOnceItIsReopened`.

**Cost.** `forget` reads the whole log of a folder that has lost all its manifests.
