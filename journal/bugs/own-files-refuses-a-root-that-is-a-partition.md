# A root that was a partition of an output could not be read

- **Found by:** An independent tester (a model).
- **Showed as:** The load was refused for `_permacode/open` of the folder above.
- **Cause:** The folders above a root could be listed, but not their records.
- **Fix:** Their logs, notes and manifests may be read under their real names. So no PATH or link can make data of them.
- **Test:** `GuardTest.theRecordsAboveARootAreReadAsRecordsAlone`.
- **Cost:** None.
