# `bitmap --on-workers` ignored `--allow-incomplete`

- **Found by:** An independent tester (a model).
- **Showed as:** The refusal advised the option that had been given.
- **Cause:** It was not sent.
- **Fix:** It goes with each batch.
- **Test:** `OwnFilesTest.theCommandsUmaskAndOptionsReachTheWorkers`.
- **Cost:** None.
