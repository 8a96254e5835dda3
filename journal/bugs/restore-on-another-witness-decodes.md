# A restore on another witness decodes before its resume

- **Found by** an independent tester (a model).
- **How it showed.** A backup from before an erasure was restored in a cluster with another witness, and decoded the value at once. The manual said that such a copy decodes nothing until its `resume`.
- **Cause.** The leader asked only whether the witness was the cluster's own, and not whether it had ever had the backup's dictionary.
- **Fix.** A restore decodes only if some record of its origin is of a copy that has taken loads, or if a `resume` has left a waiver. `status` names one that does not.
- **A wrong first try** wrote the waiver of `resume --nothing-lost` after the new witness was adopted. A leader that died between the two left a standby that no retry would pick again (`StandbyTest.itTakesOneWitnessAfterAnotherAmongCrashes`). It is now written first.
- **Test.** `WitnessLeasesTest.aRestoreOnAnotherWitnessDecodesNothingUntilItsResume`.
- **Cost.** A backup that is restored in a cluster with a witness of its own needs `resume` before it decodes. Encodes don't.
