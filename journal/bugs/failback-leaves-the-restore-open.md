# A failback at the same code left the restore open

**Found by** an independent tester (a model).

**How it showed.** A restore and then its original were resumed after one code. Both stayed open, and the first to load stopped the other. No code was confirmed twice, but [an erasure could be lost](moved-dictionary-misses-a-confirmed-erasure.md).

**Cause.** Each one's resume covered the other's size, and no record said which came last.

**Fix.** A resume's first record in the witness takes a turn above every rival's, and keeps it. At a tie the earlier turn stops. Clocks were the other choice, but two clusters' may differ.
Asking every failback for a higher code would have refused the ordinary failover of a dictionary that had just moved in.

**Test.** `RivalsTest`: `aFailbackAtTheSameCodeStopsTheRestore`, `orLeavesItsNextLoadUnconfirmed` and `theLaterResumeKeepsItsTurnThroughARestart`.

**Cost.** A field at format 5, in both clusters. The one that lost a tie resumes only after a higher code. Two resumes that see nothing of each other can take the same turn, and then the first load decides.
