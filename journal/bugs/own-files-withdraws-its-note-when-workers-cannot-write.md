# The command withdrew its note when a worker could not write

- **Found by:** An independent tester (a model).
- **Showed as:** The day was counted without the failed hour.
- **Cause:** The command took every refusal for a worker's judgement of the folder, also one from before the worker had left a note.
- **Fix:** A worker that can't leave its note reports itself unavailable, so the command keeps its own.
- **Test:** `OwnFilesTest.theCommandsNoteStaysIfAWorkerCanLeaveNone`.
- **Cost:** None.
