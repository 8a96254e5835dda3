# Flink took no checkpoint once a subtask had ended

- **Found by:** an independent tester (a model)
- **How it showed:** In a backfill with two subtasks, one ran out of files. No checkpoint completed from then on, with no error.
- **Cause:** The mark was in union state, and Flink declines a checkpoint while only some subtasks of such an operator have ended.
- **Fix:** The mark is in ordinary list state. At each start and checkpoint a subtask merges it with the others' in the job manager (`JobMark`), so those that go on keep the mark of one that has ended. A savepoint of 0.7.0 is read, and its union state dropped.
- **Test:** `AssignCodesTest.checkpointsGoOnOnceASubtaskHasEndedAndKeepItsMark`, which failed without the fix, and `soTheyDoAfterASavepointOfTheLastRelease`.
- **Cost:** One call to the job manager for each subtask and checkpoint. After the job manager has restarted, a subtask may give codes in another history until a later one's start fails. No checkpoint completes meanwhile.

| Option | |
|---|---|
| List state alone | Flink drops an ended subtask's state, and with it the only mark of that subtask's codes. |
| Each checkpoint asks the cluster for its latest mark | No checkpoint would complete while the cluster is away, and a job would be refused for lost versions that it never used. |
| An operator coordinator | It is as exact, but needs an operator factory and events of our own. |
| **Flink's global aggregate** | Chosen. |
