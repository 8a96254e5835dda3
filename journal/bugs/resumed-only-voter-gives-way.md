# A resumed only voter gave way to the history that had been given up

**Found by** an independent tester (a model), on real processes, in [a fix](restored-first-machine-takes-over.md) that had not been released. Case: `resumed-only-voter-gives-way`.

**How it showed.** The first machine was restored, resumed and loaded while the later voters were paused. They woke, and their word stopped its dictionaries again. It gave way, and an operator who followed `status` lost the loads since the `resume`.

**Cause.** The rule asked only whether every dictionary was stopped at that moment.

**Fix.** A catalog that has ever had a `resume` never gives way.

**Test.** `GrownClusterTest.norIfTheirWordThenStopsItAgain`.

**Cost.** Nor does one whose `resume` is older than the backup.
