# Renamed input is added twice

**Found by:** an independent tester (a model).

**How it showed:** Hours share a folder. A file is delivered again under another name, and appended under a new id. It exits with 0, and readers get every row twice.

**Cause,** from reading the code: Change compares inputs by name. Fingerprints are not compared across ids, since two hours may have equal files.

**Fix:** `load` and `encode` refuse a new file that has rows, if a manifest in its folder has its fingerprint. `--allow-copies` is for hours that are truly equal.
Readers wait for a refused hour unless all of its files were copies.

Opening every manifest would cost a year's folder 8,760 requests an hour. An index of fingerprints would have every input read twice, or refuse only after the commit.
So appended hours list their inputs' sizes in the names of empty files (`SizeIndex`), and only manifests with an equal size are opened.

**Test:** `CopiesTest`, the promise ONCE of `OverlappingRunsTest`, and [the script](../../verification/known-issues/cases/fixed/renamed-input-is-added-twice.sh).

**Cost:** For an appended hour, one listing, one flush, and an empty file for each 28 inputs. Manifests of 0.5.0 are not indexed, so every hour opens them. An input with a known size is read once more.

**Not meant:** Equal files within one run are written as they are given, as are equal files in different folders. The same rows in another order leave no evidence.
