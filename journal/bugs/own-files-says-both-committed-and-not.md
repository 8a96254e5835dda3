# A failed `--own-files` load said that it may have committed, and that it had not

- **Found by:** An independent tester (a model).
- **Showed as:** Both in one message, with `--also`.
- **Cause:** Staging several dictionaries fails with the client's advice, which was taken out only around the commit.
- **Fix:** It is taken out of every failure before the command has given its word.
- **Test:** `OwnPartTest.aFailureBeforeTheCommandsWordDoesNotSayThatItMayHaveCommitted`.
- **Cost:** None.
