# Flink called the output function on several threads

- **Found by:** an independent tester (a model)
- **How it showed:** A function that kept a `StringBuilder` in a field wrote records with other records' codes, and the job ended well.
- **Cause:** `AssignCodes` called it in the future's callback, on the client's threads, and for a null id on the task's.
- **Fix:** It hands Flink a supplier, which Flink runs in the task's mailbox. A `map` behind the operator would do too, but a `uid` on the result would then name the map, and savepoints would lose their mark.
- **Test:** `AssignCodesTest.theOutputFunctionRunsOnTheTasksThread`, `itMayReuseItsRecord` and `itsFailureFailsTheJob`.
- **Cost:** The function takes the task's time, as any `map` does, and each result is copied once.

A second tester (a model) found that a function which reuses one tuple still lost rows, since Flink keeps a result uncopied until the records before it are out. The operator now copies each result with its type's serializer.
