# A Flink SQL job went on in a restored history

- **Found by:** an independent tester (a model)
- **How it showed:** The dictionary was restored from a backup that was later than the query's mark, and resumed with `--after`. Flink restarted the task, and one exactly-once output got two codes for one id.
- **Cause:** The function kept its answers' mark only in memory. Each restart began again from the query's mark, which every later backup has.
- **Fix:** At its start the function assumes that it may have given any code since the query's mark. It refuses a history that has retired codes since then, by a resume or by an import into a restore, and a restore that is yet to be resumed. The message names the highest code that is sure, and the mark to go on with.
- **Test:** `AssignFunctionTest.aJobDoesNotGoOnInAHistoryThatMayLackItsCodes`, which follows the advice and failed without the fix, and `aRestoreStopsItOnlyIfCodesAreRetiredAsByAnImport`.
- **Cost:** After such a resume, a SQL job needs a new mark even if it gave no lost code. So does a query that gives only the identity of a dictionary that has ever had one. A start asks the leader twice.

| Option | |
|---|---|
| Keep the mark in the task manager's or the job manager's memory | It is lost with that process, and with every savepoint. |
| A process table function, which has state | It is synchronous, so a subtask would do four rows a second. |
| Refuse any new era | Every election begins one. |
| **Refuse codes retired later** | It needs no state, so it holds across every kind of restart. |

The first draft looked only for a resume. A task that restarts between the restore and its resume would have passed, waited in its first call, and been answered in the other history.

A tester (a model) found two faults in the first fix. It refused every resume of a restore, which stopped a job when its dictionary was grown. And it named the size just before the resume, so a code that an import had retired passed for sure. What is left: a plain `resume` of a restore on another witness, on a wrong word, retires nothing and so passes.
