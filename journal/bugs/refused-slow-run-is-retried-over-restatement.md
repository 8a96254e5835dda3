# A failed load leaves no trace, and its retry deletes a restatement

Cases: refused-slow-run-is-retried-over-restatement, shard-outage-leaves-no-word-of-the-hour.

**Found by** an independent tester (a model), reading the code.

**Showed as** a lake that counted 600 of 1,100 users after a scheduler's retry, and a failed hour that counted as empty.

**Cause.** The claim was the only record of where the job stood. A run that was restated before it had named its files was refused, and withdrew it. So did a load with no id
whose commit found a shard down.

**Fix.** The first leaves its own tombstone. The second keeps its claim, as it does when the whole cluster is down.

**Test.** `UnfinishedTest`, `RestatingTest`.

**Cost.** After such an outage the folder is refused until the load is run again, restated or forgotten.

**Still open.** The tester saw, once each, that a load with no id that gets SIGTERM, and an `encode` that finds the cluster down, leave no claim beside other output.
That is the limit in next-hour-erases-failed-hour.md.

**Two weak tests.** The same tester found that `OverlapsTest.firstBegan` takes all loads with no id for one job, so it excuses files that a later one should have removed. It was loosened
after seeds had failed. And `SequencesTest`'s model copies the product's rules for later and revived jobs, so it can't show that they are wrong. Neither has been made strict.
`LateRunsTest` has a model of its own, but its commands never share a file.
