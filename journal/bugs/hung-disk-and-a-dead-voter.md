# Loads stop if the leader's disk hangs while another of three voters is down

- **Found by:** Its developers (models), reading the code.
- **Shows as:** Nothing commits, though two voters run. Nothing is lost.
- **No fix is possible.** A load is confirmed only once a majority of the voters have synced it, and one disk of three works. Passing the lead on changes nothing. A commit on that one disk would be lost with it, while the other two, a majority, could give its codes again.
- **The way on:** Start the missing voter, and loads go on with no other step. The manual used to say to stop the leader, which leaves no majority either. Five voters outlast both faults.
- **Test:** `ThreeVotersTest.commitsGoOnIfTheLeadersDiskHangsWhileAnotherIsDown`, which is expected to fail, and `theyDoOnceMostDisksWork`.
