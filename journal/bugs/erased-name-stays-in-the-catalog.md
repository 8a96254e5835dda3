# Erased name stays in the catalog

**Found by:** an independent tester (a model).

**How it showed:** A dictionary of user names holds Margarethe_Oberholzer7, which has nothing in common with any other value. After `erase` has said "gone", all of it but the last digit is still in plain text in every voter's catalog/, and goes into every later backup.

**Cause,** from reading the code: The scan for spellings keeps the text before a value's number (TextSpellings, 227), and likewise an address's domain (:117). Command.Commit and RuleLog store those for good, and an erasure doesn't touch them.

**Fix:** None yet. To try: keep keyed digests of spellings.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/erased-name-stays-in-the-catalog.sh), and expects the fault.
