# At a gateway, later loads of other dictionaries overtook a waiting one until it failed

- **Found by:** An independent tester (a model). It came with 751c2b03, and was in no release.
- **How it showed:** With `--calls 2 --timeout 20` and no fault. Two loads of two dictionaries, in two parts each, arrived as A0 A1 B0 B1 behind a short load. A0 and B0 got both turns, all stalled
  for 20 s, and A failed. And beside a long load of its own dictionary, a load of one row was refused as busy, while over 200 later loads of two others passed it. Nothing was lost or wrong.
- **Cause:** The second spare turn is given out of order, on purpose. But `Turns.deal` then moved its holder to the next free turn ahead of the queue, and filled the spare again, without bound.
- **Fix:** The load in that spare gets a free turn only if no earlier call waits. Until then it runs on in the spare.
- **Test:** `TurnsTest.aFreeTurnGoesToAWaitingLoadBeforeALaterOneInTheSpare`.
- **Cost:** A load may stay longer in the spare. For that time it keeps others out of it, and a silent Flight client can lose its call there.
