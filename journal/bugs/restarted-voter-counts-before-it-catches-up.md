# `status` was clean while a restarted voter had not caught up

- **Found by:** The simulator, on seed 3280 of 789e9b74.
- **Showed as:** One of five voters restarted, and `status` was clean 76 ms later. Then the disks of the leader and another voter filled, and no leader was elected while they stayed full.
- **Cause:** The leader counted a voter as taking part once it answered a heartbeat. It does that as soon as its gate is open, and this one still lacked entries. Such a voter votes only for a log as good as the best that it has heard of, and the two others that could stand had none.
- **Fix:** A voter that has started is absent until it has confirmed the log that the leader had on first hearing from it.
- **Test:** `ChangeOfVoterTest.aRestartedVoterIsAbsentUntilItHasWhatItMissed`.
