# A move made a client forget what it had seen

**Found by:** an independent tester (a model).

**How it showed:** With no witness, old copies at new addresses passed `resume --nothing-lost` from a client that had seen a later version.

**Cause:** It looked only at what it had seen at its present addresses.

**Fix:** A resume answers for what was seen anywhere. Loads and "latest" also go by the cluster's id, since another address of the same cluster hid a loss in
the same way. They still ignore other clusters, so that a copy can go its own way.

**Test:** `SeenHistoryTest`: `aResumeAnswersForVersionsThatWereSeenBeforeAMove` and `aVersionCountsAtEveryAddressOfItsCluster`.

**Cost:** A trial of an old copy or backup needs `--after`, or another state folder.
