# A glob in a shared folder left out a restated hour

- **Found by:** An independent tester (a model).
- **Showed as:** `coded/*-clicks.csv` counted two hours of three, as one had become `8-clicks.r2.csv`.
- **Cause:** Renamed files were looked for only in folders from which no file was named.
- **Fix:** They are looked for beside the named files too, if those are all that their narrowest pattern finds. A single name from a
  shell can't be told from one that was typed, and is taken.
- **Test:** `WholeOutputsTest.aGlobInASharedFolderMissesNoRestatedHour`.
- **Cost:** One more listing of each folder. Typing all but the restated file needs `--allow-incomplete`.
