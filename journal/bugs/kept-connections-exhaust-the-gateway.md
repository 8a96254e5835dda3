# Kept HTTP connections ran the gateway out of memory

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** At `--memory 512m`, the 33rd pooled connection that had had one answer of 3.9 MB hung the gateway.
- **Cause:** The JDK's server keeps, for each connection, a buffer of twice its largest write. `Dispatcher` wrote an answer in one call, after the
  turn had been given back.
- **Fix:** `Delivery` writes slices of 8 KiB, and hangs up on a caller that takes none for 30 s. The answer is counted until it has left, as in
  unread-answers-exhaust-the-gateway.
- **Test:** `JsonOverloadTest.keptConnectionsHoldNothingOfTheirAnswers`, `DeliveryTest`.
- **Cost:** A system call for each 8 KiB; not measured. A reader could pause for ten minutes before.
