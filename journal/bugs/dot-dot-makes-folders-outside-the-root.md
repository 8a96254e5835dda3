# `missing/..` made a worker create folders outside its roots

- **Found by:** An independent tester (a model).
- **Showed as:** A limited credential put a `_temporary` into another team's input.
- **Cause:** The real path was judged, and the spelled one was used.
- **Fix:** `Guard` returns the path that it has judged, and `Guarded` uses no other. A real path now follows a link that comes after
  `missing/..`. An entry that is changed must itself be under a root, and not only lead there.
- **Test:** `GuardTest.dotDotAfterAMissingFolderLeadsNowhereElse`.
- **Cost:** A worker's errors name real paths.
