# A dropped rival still refused a resume

**Found by:** `RivalsTest`, once another change had shifted its timing.

**How it showed:** A restore in another cluster had gone on, and was then dropped. A `resume` of the original just afterwards was refused, with the advice to drop the other.

**Cause:** A drop is confirmed before the witness's earlier entry is deleted, and the original took that entry for a live rival.

**Fix:** A record is passed over if another shows the same dictionary as dropped, at the same head.

**Test:** `RivalsTest.itDoesSoWhileTheEntryFromBeforeTheDropIsStillThere`.

**Cost:** None.
