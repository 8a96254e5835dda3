# Handovers keep an outrun resume going

- **Status:** Open.
- **Found by:** `RivalsTest`, once 1348bd11 had shifted the simulator's draws. With that commit's `OpenLoad` taken back, the script passes.
- **Shows as:** A resume can't evict a busy rival, and is never stopped. Its cluster's witness confirms nothing meanwhile, for all 50 s of the script. Once the witness is fast again the eviction lands, and stops the rival. The operator had heard "It may have been resumed". No code was given twice.
- **Cause:** `WitnessRound` stops such a resume after eight tries, which take about 17 s at 300 ms each way. After 5.5 s without a finished round `WitnessKeeper.isLongAway` holds, and the leader may hand over. Here the lead moved every 5 to 7 s, and each leader counted from zero.
- **Possible fix, untried:** Stop the resume before handing over, or don't count a witness that answers as away.
- **Test:** `RivalsTest.aResumeThatIsOutrunIsStoppedThoughTheLeadMayMove` is the old script with its assertions, and is expected to fail. Whether the lead moves by itself depends on the draws, so it hands the lead over every 6 s. The test of the old name, which a plant needs, has the same assertions and keeps the lead in place by cutting the followers off from the witness.
