# A lease from the witness decodes an erased value

- **Found by** an independent tester (a model), after a review of the source had pointed at it.
- **How it showed.** A value was erased, the dictionary was dropped, the witness lost the list, and an older backup was restored. The leader refused decodes, but a voter that had restarted alone decoded the value.
- **Cause.** What must be hidden was worked out twice. The leader went by the origin, and a node by the dictionary's id, which is new in a restore.
- **Fix.** `ToldErasures` is the one rule, for both. A node now reads the other clusters' records too. Records and `.lost` marks stay for ever, so `--erase-again` leaves a waiver in the witness: without it the node would refuse for good what the operator had given up. A refusal by the leader for a lost erasure now outlasts its lease, until a leader says otherwise.
- **Test.** `WitnessLeasesTest.aRestoreRefusesWhileItsOriginalsListIsLostAndDecodesOnceThatIsWaived` and `aStandbyGoesByItsOriginalsRecord`.
- **Cost.** A reading of the witness takes one more request for each other cluster that shares it. A list that 0.7.0 gave up has no waiver, so that dictionary decodes only under a leader's lease.
