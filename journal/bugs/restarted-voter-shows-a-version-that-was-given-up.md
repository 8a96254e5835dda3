# A restarted voter showed a version that had been given up

**Found by** an independent reader (a model), and first shown in the simulator.

**How it showed.** A `resume` went on without a voter, and gave up its version 2. The other voters then lost their disks, and that one started. In its first second it showed its own version 2, whose codes were retired.

**Cause.** It learns from the witness which of its versions a resume has overruled, and until its first look it took none to be.

**Fix.** Until then it takes all to be.

**Test.** `ShownVersionsTest.aRestartedVoterWhoseFellowsAreGoneShowsNoVersionThatWasGivenUp`, with a planted bug.

**Cost.** A lone voter's first pinned read comes up to a second later.
