# Files piled up behind a large merge (also large-merge-lets-files-pile-up)

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** Each small load stayed a file until the heap was full.
- **Cause:** A node ran one merge at a time, at a trickle while loads were served.
- **Fix:** While a merge of over 32 MiB or 1 GiB runs, another lane merges newer files up to that size (`Merges`). Dictionaries take turns
  in each lane.
- **Test:** `LargeMergeTest`, `BusyFilesTest.newerFilesAreMergedBesideARunningMerge`.
- **Cost:** Up to three merges at once.
