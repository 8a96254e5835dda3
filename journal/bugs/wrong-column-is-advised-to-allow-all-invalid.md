# A load of the wrong column was advised to allow 100% invalid rows

- **Found by:** An independent tester (a model).
- **Showed as:** After the advised `alter`, 100 users counted as 0, and the guard was off for good.
- **Cause:** The message gave whatever share would let this load pass.
- **Fix:** If most rows are invalid, it says to check the column, and gives no share.
- **Test:** `RulingTest.aLoadThatIsMostlyInvalidIsNotAdvisedToAllowThat`.
- **Cost:** None. A table's small file of junk passes once it is in a step with enough good rows.
