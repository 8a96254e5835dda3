# A failure beside only a tombstone leaves no word

**Found by** a second reader (a model), in a test whose cases had been put in another order.

**Showed as** a day that counted as empty. A load into an empty folder fails and is forgotten. A `bitmap`, `decode` or `export` into that folder then failed too, and readers took the folder for whole.
So they did after a failure of the forgotten load itself, when it had been given `--overwrite` to write its rows again.

**Cause.** Those commands leave word only in an empty folder, and `Stake` took a tombstone for output. A load with an id left none beside its own tombstone, and a late run cleared what a killed one had left.

**Fix.** A folder with only tombstones is empty. A run that a tombstone refuses withdraws its claim itself. A claim says whether its run had `--overwrite`, and one that could have gone back is missed like any other.

**Test.** `OutputTest`: `soDoesOneInAFolderWhoseFailedLoadWasForgotten` and the tests around it. `UnfinishedTest`: `aLoadThatFailsToGoBackIsMissed` and the next.

**Cost.** An optional field in claims, `attempt`.
