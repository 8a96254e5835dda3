# Tasks ran on after an interrupted call had returned

**Found by** an earlier review (a model), after a load had committed without some rows. That one caller was guarded, and the cause was left.

**Showed as** three tasks of four still running after `Scheduler.parallel` had thrown. They write codes into arrays that a later call may use again. No wrong code was seen.

**Cause.** The caller's wait for the other threads ended at the interrupt, and nothing told them.

**Fix.** `BusyThreads` passes the interrupt on, and waits for each task to end.

**Test.** `SystemSchedulerTest.anInterruptEndsEveryParallelTaskBeforeTheCallReturns`. **Cost:** two short locks for each task.
