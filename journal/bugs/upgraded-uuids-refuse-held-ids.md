# A dictionary of UUIDs refused ids that it held

**Found by** an independent tester (a model), trying the fix that caused it. It was never released.

**How it showed.** The third release had loaded different ids of both byte orders. After the upgrade and a load of one order, the other could be neither encoded nor loaded again.

**Cause.** [The check of byte orders](guids-in-two-byte-orders.md) never read such a dictionary's older strings.

**Fix.** An encode reads them before it refuses, as with no kind. A load that adds no id is not judged by its byte order.

**Test.** `WatchedClientTest.heldUuidsOfBothByteOrdersAreNotRefusedForWantOfASurvey`.

**Cost.** One scan before such a refusal. A load of new ids in the other order still needs `--exact` once, unless one of those came first.
