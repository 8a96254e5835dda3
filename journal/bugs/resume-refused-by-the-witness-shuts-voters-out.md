# A resume that the witness refused had given up the voters

**Found by** an independent tester (a model). Case: `resume-refused-by-the-witness-shuts-voters-out`.

**How it showed.** With no leader, too low a code was refused only after two voters were out. Their folders no longer brought the version back.

**Cause.** The survivor asked only the running nodes.

**Fix.** It reads the witness too, and refuses a low code or a fork before it changes anything. A lost rule or shard is still found only afterwards, with exit status 3: mending either needs a leader, and by then the operator has given a code that accepts the loss.

**Test.** `HoldsAndStopsTest.aResumeThatTheWitnessRefusesGivesNoVoterUp`.

**Cost.** Voters are not given up while the witness is down.
