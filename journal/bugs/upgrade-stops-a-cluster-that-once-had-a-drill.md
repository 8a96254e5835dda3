# The upgrade stopped a cluster that once had a rehearsal

**Found by** an independent tester (a model). Case: `upgrade-stops-a-cluster-that-once-had-a-drill`.

**How it showed.** The first new leader took the deleted copy's old entry for a fork. It was a regression of [the stalled original's fix](stalled-original-gives-codes-again.md).

**Cause.** Format 4's list of relatives was ignored, though the cluster had given those codes again since. The fork was then copied into its own entry.

**Fix.** A cluster that the witness vouches for goes on passing over the entries that it had set apart, and those of a copy that still lists it in turn (`SetApart`). A new history at those addresses counts. A relative's fork is not copied, and the refusal names its file.

**Test.** `WitnessMemoryTest.aCopyThatFormat4SetApartCountsOnlyOnceItsAddressesAreRestoredAgain`.

**Cost.** Two clusters that 0.5.0 set apart stay so.
