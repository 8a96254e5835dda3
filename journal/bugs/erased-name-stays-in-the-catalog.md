# Erased name stays in the catalog

**Found by:** an independent tester (a model).

**How it showed:** A dictionary of user names holds Margarethe_Oberholzer7, which has nothing in common with any other value. After `erase` has said "gone", all of it but the last digit is still in plain text in every voter's catalog/, and goes into every later backup.

**Cause:** The scan for spellings keeps the text before a value's number (TextSpellings, 227), and likewise an address's domain (:117). Command.Commit and RuleLog store those for good, and an erasure doesn't touch them.

**Fix:** From format 5 on, the catalog keeps a digest of such a text in lower case, and which of its characters were capitals (`SealedText`). Rivals compare as before, and a message gets the text from the input's own value.
The plan was a keyed digest, but the seed lies in the same files, so a key would hide nothing. `upgrade` seals what is there, and each voter then replaces its log by a snapshot.

An independent tester (a model) then found two gaps. Before the upgrade, the survey that `erase` makes of a dictionary of bytes stored such texts; it now leaves them out. And a backup's old manifests kept them, so the first run
after the upgrade writes a backup with erasures afresh.

**Test:** `KnownIssuesTest.staysFixed` runs [its script](../../verification/known-issues/cases/fixed/erased-name-stays-in-the-catalog.sh). `StoredClusterTest` covers the upgrade, and `EarlierErasuresTest` the old backups.

**Cost:** A reader of 0.5.0 sees no rival in a digest, and the same tester saw it take `USER_17` for a miss. It is now told that nothing was scanned, and so reads every string of such a dictionary before it believes a miss
(`ErasedIdsTest.aReaderThatKnowsNoSealedSpellingsIsLeftToSurvey`).
