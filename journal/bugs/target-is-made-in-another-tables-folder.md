# A target was made in another table's folder

- **Found by:** An independent tester (a model).
- **Showed as:** The events were renamed, and the coded table took their name. Removing its orphan files, as the manual advises, deleted the events.
- **Cause:** A JDBC catalog places a table by its name, and a renamed table stays where it was.
- **Fix:** Before its first snapshot, a target whose folder has other metadata is moved to one that ends in its UUID. Always adding the UUID was not chosen, since some catalogs choose the folder themselves.
- **Test:** `TableHistoryTest.aTargetThatTakesARenamedTablesNameGetsAFolderOfItsOwn`.
- **Cost:** A first run lists one folder. The target's first metadata file stays in the old one. Targets that 0.7.0 placed so are not moved.
