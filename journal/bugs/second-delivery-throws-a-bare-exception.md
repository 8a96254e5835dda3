# A second delivery threw a bare exception

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After `deliver` had failed, the next threw `IllegalStateException`.

**Cause:** It sealed the waves again.

**Fix:** It fails with `UNAVAILABLE`, and says to make a new contribution.

**Test:** `WatchedClientTest.aDeliveryAfterAFailedOneSaysWhatToDo`.

**Cost:** None.
