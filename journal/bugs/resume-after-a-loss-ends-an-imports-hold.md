# Lifting a stop ended an import's hold

**Found by** an independent tester (a model). Case: `resume-after-a-loss-ends-an-imports-hold`.

**How it showed.** After a restore, the `resume --after` that `status` asks for also opened a dictionary that was being moved in. Both systems then gave one code.

**Cause.** Every resume but `--nothing-lost` ended a hold.

**Fix.** A resume that lifts a stop leaves the hold, as does its repeat, and the command says so. One that was meant for a hold does nothing if a stop reaches the log first.

**Test.** `HoldsAndStopsTest.theResumeOfAStopLeavesAHoldHoweverOftenItIsRun`.

**Cost.** One more command for a dictionary that is both held and stopped.
