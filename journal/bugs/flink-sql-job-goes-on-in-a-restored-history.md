# A Flink SQL job went on in a restored history

- **Found by:** an independent tester (a model)
- **How it showed:** The dictionary was restored from a backup that was later than the query's mark, and resumed with `--after`. Flink restarted the task, and one exactly-once output got two codes for one id.
- **Cause:** The function kept its answers' mark only in memory. Each restart began again from the query's mark, which every later backup has.
- **Fix:** At its start the function assumes that it may have given any code since the query's mark. It refuses a history that has been resumed since then, after a restore or with codes retired, and a restore that is yet to be resumed. The message names the highest code that is sure, and the mark to go on with.
- **Test:** `AssignFunctionTest.aJobDoesNotGoOnInAHistoryThatMayLackItsCodes`, which follows the advice. It failed without the fix.
- **Cost:** After such a resume, a SQL job needs a new mark even if it gave no lost code. So does a query that gives only the identity of a dictionary that has ever had one. A start asks the leader twice.

| Option | |
|---|---|
| Keep the mark in the task manager's or the job manager's memory | It is lost with that process, and with every savepoint. |
| A process table function, which has state | It is synchronous, so a subtask would do four rows a second. |
| Refuse any new era | Every election begins one. |
| **Refuse a later resume** | It needs no state, so it holds across every kind of restart. |

The first draft looked only for a resume. A task that restarts between the restore and its resume would have passed, waited in its first call, and been answered in the other history.
