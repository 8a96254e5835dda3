# The manifests of a private table were open to all

- **Found by:** an independent tester (a model)
- **How it showed:** A source on a disk had mode 600. The target's data files did too, but every user could read its manifests, which have each column's least and greatest value.
- **Cause:** All of a table's metadata was created for everyone.
- **Fix:** A new manifest, manifest list or `metadata.json` is no more open than the local files that it names (`MetadataAudience`).
- **Test:** `PrivateTablesTest`, which failed without the fix.
- **Cost:** On a disk, each new file of metadata is parsed once more, and each file that it names is asked for its mode. Nothing changes in S3. Files that 0.7.0 wrote keep their modes.

| Option | |
|---|---|
| Shut the folder `metadata/` | It would cover old files too. But the folder may be another user's, and a REST catalog must write in it. |
| Hand the run's audience to each commit | A new manifest also has older entries, whose files may be stricter, and every path that commits would have to remember it. |
| **Go by the files that the bytes name** | One place serves every writer. |
