# A lost erasure after a resume stopped nothing

**Found by** an independent tester (a model). Case: `lost-erasure-after-a-resume-stops-nothing`.

**How it showed.** With no witness, erased values decoded again after the voter was restored, though two nodes remembered.

**Cause.** A version that adds no code passed for one that the earlier resume had given up.

**Fix.** The last erasure and the hold are part of the milestone, which knows its resumes. `erase` and `import` wait until most nodes have it. Going by the version's era would miss an erasure under a later leader.

**Test.** `WitnessMemoryTest.withNoWitnessNodesTellOfALostErasureThatFollowedAResume`.

**Cost.** A small write on each node for each erasure or hold.
