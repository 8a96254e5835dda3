# A process with a full heap never ended

**Found by** an independent tester (a model), trying the stated limits.

**Showed as** `bitmap` with 1,000,000 groups in 512m collecting garbage for minutes, with no word, and through a SIGTERM.

**Cause.** The live objects just filled the heap, so no allocation ever failed. The signal's handler allocated before its 30 s began.

**Fix.** Every command and server ends with "Out of memory" once collections have taken 90% of each 2 s for 40 s (`Thrashing`). The handler's clock is made at the start. The JVM's own `GCTimeLimit`
looks at only five collections, and [ended runs that fitted](../memory-budget.md).

**Test.** `ThrashingTest`. **Cost:** a thread, and the JDK's management classes in a process that lives over 2 s.
