# Renamed input is added twice

**Found by:** an independent tester (a model).

**How it showed:** Hours share a folder. A file is delivered again under another name, and appended under a new id. It exits with 0, and readers get every row twice.

**Cause,** from reading the code: Change compares inputs by name. Fingerprints are not compared across ids, since two hours may have equal files.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/renamed-input-is-added-twice.sh), and expects the fault.
