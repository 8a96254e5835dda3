# One killed task failed a whole load in Spark

**Found by** an independent tester (a model), reading the code.

**How it showed.** The short task that sends an executor's pool was killed once, as preemption does. Spark ran it again, and the load failed with "This contribution lost its strings".

**Cause.** The broken pool stayed on its executor. The next attempt reported its failure as one that would only happen again.

**Fix.** A pool whose delivery fails is spoilt. The next attempt finds none, so its partitions are read again.

**Test.** `PoolChecks.aPoolWhoseDeliveryWasKilledIsLostToTheNextAttempt`. **Cost:** None.
