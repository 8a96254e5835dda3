# A copy of a cluster was told to start its missing voter at the original's address

- **Found by:** An independent tester (a model), once. It was later reproduced in the simulator.
- **Showed as:** In a staging copy that lacked a voter, `status` named the original's address, and said "Start it there", or give it up.
- **Cause:** A missing voter is known only by its former address, and the advice took that for its home.
- **Fix:** The advice says that the address is a former one, to start the folder with the copy's seeds, and to give `give-up` the copy's nodes. The original is not touched by that.
- **Test:** `AfterRestoresTest.aCopyThatLacksAVoterIsNotToldToStartItAtTheOriginalsAddress`.
