# A stopped context's notes vouched for a checkpoint

**Found by** an independent tester (a model), trying the refusal of checkpoints that the connector didn't see.

**How it showed.** On PySpark 3.5, after `spark.stop()` and a new session, users' and devices' codes were checkpointed together before a dictionary was opened. `decode` named users for both.

**Cause.** [The notes](checkpoint-hides-marks.md) outlived their context, and RDDs' ids start again. An old note was matched by its name and mark, so the checkpoint did not count as unseen.

**Fix.** The notes are dropped when another context is first met.

**Test.** `RestartChecks`.

**Cost.** None.
