# A refresh verified a stale cache

- **Found by:** an independent tester (a model)
- **How it showed:** After an hour was coded anew, and `REFRESH TABLE` on a view of it, the new dictionary decoded the old one's cached codes.
- **Cause:** A cache was traced to its `FileIndex`, which the refresh had changed, so the new files' times were compared with themselves.
- **Fix:** The files are those that the physical plan's own scans listed (`Listings`). That holds for a cache, and for the stages that have run below a lookup.
- **Test:** `VerifiedChecks`: `aRefreshVerifiesNoRowsThatWereCachedBeforeIt`, `anotherScanOfTheSameFolderAddsNoFiles`.
- **Cost:** None.
