# A rival's unread strings failed sound calls of `getOrAssign`

- **Found by:** a developer (a model), on real processes, with three callers at a gateway beside 28 alters
- **How it showed:** Calls with their own `as` got HTTP 400, "Another load has added strings whose spellings are not known", 137 times. The other callers saw no failure.
- **Cause:** Such a load must know the spellings of all that the dictionary holds. The leader refuses it if a load that did not look at its own spellings commits first, as those of a dictionary of bytes do.
  That is not about the call's rows, but `Assigner` retried only [after an alter](alter-fails-get-or-assign.md).
- **Fix:** Those calls start again at their lookup. One that is still refused so after the client's timeout fails as `UNAVAILABLE`.
- **Test:** `RuleTest.norDoLoadsWhoseSpellingsItsOwnKindHasYetToRead`.
- **Cost:** Beside busy writers such a call may take several tries.
