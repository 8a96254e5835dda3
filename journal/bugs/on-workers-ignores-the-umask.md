# Workers ignored the command's umask

- **Found by:** An independent tester (a model).
- **Showed as:** Under umask 077 the files of ids had mode 644.
- **Cause:** Only the worker's own applied.
- **Fix:** Each call carries the command's, and `Guarded` applies it to whatever the job makes.
- **Test:** `GuardTest.whatAJobMakesIsUnderItsCommandsUmask`, and `OwnFilesTest.theCommandsUmaskAndOptionsReachTheWorkers`.
- **Cost:** The files belong to the worker's user, so a command under umask 077 can't read them if it is another user.
