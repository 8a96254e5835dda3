# A failure beside only a tombstone leaves no word

**Open.**

**Found by** a second reader (a model), in a test whose cases had been put in another order.

**Shows as** a day that counts as empty. A load into an empty folder fails and is forgotten. A `bitmap` or `export` into that folder then fails too, and readers take the folder for whole.

**Cause.** Those commands leave word only in an empty folder, and `Stake.isEmptyOf` takes a tombstone for output.

**Tried.** Nothing yet. It could pass over tombstones that have no files, but a refused retry of a forgotten day must then still leave no word.

**Test.** `OutputTest.soDoesOneInAFolderWhoseFailedLoadWasForgotten`, which is expected to fail.
