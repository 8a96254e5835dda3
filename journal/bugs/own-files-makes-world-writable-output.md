# A load of own files made folders that anyone could write to

- **Found by:** An independent tester (a model).
- **Showed as:** Below a folder of mode 1777, `--out` and its records had mode 777, even under umask 077.
- **Cause:** For [its note](own-files-load-fails-with-no-note.md), the command gave new folders their parent's mode, less the sticky bit.
- **Fix:** It makes them as any load does, under its umask. Where that could shut out a worker, it leaves them to the workers.
- **Test:** `OwnFilesTest.theFoldersFollowTheUmask`.
- **Cost:** There, a new hour that reaches no worker has no note, as in 0.5.0. A folder that the command makes follows its umask alone, and not the worker's too.
