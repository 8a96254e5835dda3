# An interrupted `create` hid that it may have taken effect

- **Found by:** [the fault checks](../fault-checks.md#the-release)
- **How it showed:** It said only "Interrupted." and exited with 1, though the dictionary was made.
- **Cause:** An interrupt looked like any failure to reach the catalog.
- **Fix:** A change that has been sent and gets no answer has an unknown outcome, and so exits with 3. `Exit` put "Interrupted." in place of the advice that goes with that, and now gives both.
- **Test:** `SignalsTest.aCreateThatIsStoppedBeforeItsAnswerDoesNotSayThatItFailed`.
- **Cost:** None.
