# Each earlier job in a folder slows the next load into it (open)

- **Found by:** An independent tester (a model).
- **Steps:** Fill one `--out` folder with a year of hourly jobs: 8,760 manifests, with 32 files each. Time a small load with `--append` into
  it, and one into a new folder.
- **Shows as:** The first takes over three times as long. It was not measured again after the latest changes to manifests. No result is wrong.
- **Cause:** `Ledger.read` lists and opens every manifest in the folder, so that `Survey.matters` can tell which bear on the run.
- **Meanwhile:** Use a new folder for each day or month.
- **Fix to try:** An index of the manifests by output name and folder, which can be rebuilt from them. Not tried, since the bug costs only time.
- **Test:** None, since tests assert no speeds.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
