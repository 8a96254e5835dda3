# A worker's root could hold the default witness

- **Found by:** An independent tester (a model).
- **Showed as:** A job wrote a folder into it.
- **Cause:** A witness was told by a file that only a named one has.
- **Fix:** Its entries tell it too.
- **Test:** `GuardTest.aDefaultWitnessIsToldByItsEntries`.
- **Cost:** None.
