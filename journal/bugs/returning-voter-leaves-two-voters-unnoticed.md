# A catalog was left with two voters, and every signal was clean

**Found by** an independent tester (a model), on real processes. Case: `returning-voter-leaves-two-voters-unnoticed`.

**How it showed.** `resume` went on without a voter, which later came back with its folder. It held replicas, but never got a vote. `status` listed no problem and `/restartable` gave 200, so one restart stopped loads. Nothing was lost.

**Cause.** The leader rightly won't replace a log with committed changes that it lacks, but told nobody. No signal compared the voters with the number that the seeds call for.

**Fix.** While a seat is empty and a node runs that could take it, `status` names that node and the way on, and it counts among the absent voters for `/restartable` and the metrics.

**Test.** `VacatedSeatTest.aSeatThatAVoterFromBeforeAResumeCannotTakeIsTold`.

**Cost.** The same shows for a moment while a cluster gains voters. With no node to take the seat, nothing new is said.
