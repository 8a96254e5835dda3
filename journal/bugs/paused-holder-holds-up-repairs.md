# A paused holder held up a full node's repairs

- **Found by:** Its developers (models), reading the code.
- **Showed as:** A node that had room again still did not mend its ruined file.
- **Cause:** `OtherCopies` waited 30 s or more for each answer, on the thread that repairs.
- **Fix:** It probes a late holder. One that is silent for 2 s counts as having no copy for the rest of that pass.
- **Test:** `OtherCopiesTest.aHolderThatPausesWhenItIsAskedHoldsUpNoRepair`.
- **Cost:** A probe every 2 s of a long check.
