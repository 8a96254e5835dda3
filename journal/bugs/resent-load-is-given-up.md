# A load gave up the moment it had been sent again

**Found by:** an independent tester (a model).

**How it showed:** One node of three was killed late in a large load. The writer sent its share to the others, and then aborted for making no progress.

**Cause:** Only half of the time for sending again was added to the deadline.

**Fix:** As many such rounds as there are replicas get all of their time. Later ones get half, so a load still ends if nodes keep failing.

**Test:** `WatchedClientTest.theTimeThatADeliveryTakesAgainIsNoWaitWithoutProgress`.

**Cost:** A hopeless load fails that much later.
