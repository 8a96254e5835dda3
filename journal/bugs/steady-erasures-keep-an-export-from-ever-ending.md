# Steady erasures kept an export from ever ending

- **Found by:** An independent tester (a model).
- **Showed as:** Each step found the steps before it older than the newest erasure. The run never ended, and the table kept the first erased value. `decode` did the same.
- **Cause:** Files were held against each step's last erasure.
- **Fix:** They are held against the last erasure at the run's start, which the published snapshot records. The next run does the rest.
- **Test:** `MirrorTest.steadyErasuresLetADecodeEndAndTheNextRunTakesThemIn`, and the model.
- **Cost:** A run may publish a value that was erased after it began, as a run of one step always could.
