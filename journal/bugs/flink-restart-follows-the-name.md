# A restarted Flink task followed the name

**Found by:** an independent tester (a model).

**How it showed:** After an operator gave the name to another dictionary, one job's output had two codes for one id.

**Cause:** `fixed()` failed the task, and the restarted task opened the name afresh.

**Fix:** The job takes the identity when it is defined, merges every answer's mark into it, and keeps that in its checkpoints. A task checks it before it loads
anything.

**Test:** `EncodeIdsTest.aRestartedTaskDoesNotFollowTheName`.

**Cost:** The program that submits the job must reach the cluster. A job whose output has the codes of a lost version must start without its state.
