# A paused run waited as long again

**Found by** a developer (a model), reading the code after a failing seed.

**How it showed.** A run that lost its turn at a folder's log after a pause slept for up to twice that pause, or more with many parts.

**Cause.** The wait was a multiple of the last try's duration.

**Fix.** A try counts as two seconds at most.

**Test.** `RevisionsTest.aRunThatWasPausedDoesNotWaitAsLongAgainForItsTurn`.
