# An emptied shared folder refused every later hour

**Found by** an independent tester (a model).

**How it showed.** After `rm coded/*` and `forget coded`, each new id needed `--overwrite`, and not only the first.

**Cause.** Only a run without `--append` ended the folder's state of being forgotten.

**Fix.** Where the log has survived, `forget` raises the floor above every revision in it, and the first run that fills the folder again ends that state.

Where the log was deleted too (the script's `FORM=folder`), each appended run still needs `--overwrite`. A new id can't be told there from the retry of one that had been restated, so ending the state would bring forgotten rows back.

**Test.** `FloorsTest.anEmptiedFolderThatIsFilledAgainTakesNewIdsAndNoOldOnes` and `aFolderThatLostItsLogTooCannotTellANewIdFromAnOldOne`.

**Cost.** `forget` reads the whole log of a folder that has lost all its manifests.
