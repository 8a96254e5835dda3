# A backup across the upgrade kept an erased name

**Found by:** a second reader (a model), by reading. The race was not run: the test forges the manifest that it would leave.

**How it showed:** `upgrade` runs during a `backup --on-workers`. Its manifest has [an erased value's prefix](erased-name-stays-in-the-catalog.md) in plain text, and later backups left it there.

**Cause:** A run was taken for one of format 5 if its blocks had keys, but the workers had read the level later than the command had read the rules.

**Fix:** A manifest with a plain prefix counts as format 4 too, and the level is asked after the rules.

The same reader noted that a check or restore which overlaps a rewrite said only that a file was missing. It now says to run it again.

**Test:** `EarlierErasuresTest.theUpgradeNeedsNoWitnessAndOldBackupsAreJudgedAndRewritten`, `BackupFolderTest.aCheckWhoseFilesARewriteHasDeletedSaysToRunItAgain`.

**Cost:** One more request to the catalog, for a folder whose last run is of format 4 or added no string.
