# An old snapshot erased an id in a spelling of its own

**Found by:** an independent tester (a model).

**How it showed:** A snapshot from before `alter --as uuid` erased such an id. The same bytes then got a second code.

**Cause:** Only the client checked, and by its snapshot's rule.

**Fix:** `erase` checks against the newest version, and names that. The catalog refuses an erasure if the dictionary has gained such ids since the version that
it names. It can't compare codes itself: it is sent positions, which differ after an import with gaps. Older clients name a version too, so they are covered.

**Test:** `ErasedIdsTest`: `noSnapshotErasesAnIdInASpellingOfItsOwn` and `theCatalogRefusesAnErasureThatWasCheckedBeforeTheAlter`.

**Cost:** One more request for each erasure, and a flag in the log. Before format 5 only the leader checks, so an `alter` that commits in the same instant is
missed.
