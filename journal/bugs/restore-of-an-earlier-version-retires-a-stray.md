# A restore of an earlier version retired a stray

- **Found by:** An independent tester (a model).
- **Showed as:** After `restore --version` and `resume --after`, every load, encode and erase failed.
- **Cause:** The restored dictionary has the newest rule, which listed a stray whose code was now retired. Clients decode all strays.
- **Fix:** They pass over codes that have no string, an import's gaps included. Cutting the list at the restore would change the rule's identity, and not mend dictionaries that are already restored.
- **Test:** `BackupTest.aRestoreFromBeforeAStrayTakesLoadsOnceItsCodeIsRetired`.
- **Cost:** None. If such a code is given to another string, that one can't be erased until the next `alter --as`.
