# A failed load leaves no trace, and its retry deletes a restatement

Cases: refused-slow-run-is-retried-over-restatement, shard-outage-leaves-no-word-of-the-hour.

**Found by** an independent tester (a model), reading the code.

**Showed as** a lake that counted 600 of 1,100 users after a scheduler's retry, and a failed hour that counted as empty.

**Cause.** The claim was the only record of where the job stood. A run that was restated before it had named its files was refused, and withdrew it. So did a load with no id
whose commit found a shard down.

**Fix.** The first leaves its own tombstone. The second keeps its claim, as it does when the whole cluster is down.

**Test.** `UnfinishedTest`, `RestatingTest`.

**Cost.** After such an outage the folder is refused until the load is run again, restated or forgotten.

Another tester found that this buried a load of two hours when only one had been restated (overtaken-load-loses-its-other-hour). Such a load, and any part, now leaves word of its failure instead.
`LoadsWithNoIdTest` shows it.
