# The command's note outlived a retry with one more worker

- **Found by:** An independent tester (a model).
- **Showed as:** The retry exited with 0, and readers still refused the hour.
- **Cause:** The note was of part 0 of one more than `--expect-workers`, so the retry's other parts took it for a fellow's.
- **Fix:** Its number of parts is one that no run has.
- **Test:** `OwnFilesTest.anyPartOfARetryEndsTheCommandsNote`.
- **Cost:** None. A replay that fails before the workers have listed their files, as with a misspelt dictionary, still stops readers until it is rerun:
  nothing shows that it had no new files.
