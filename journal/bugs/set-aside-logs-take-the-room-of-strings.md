# Logs that were set aside kept twice their size free

**Found by** a model, reading the code. Reproduced in a unit test.

**Cause.** `Headroom` counted every file in `catalog/`, though those that are set aside are never written again.

**Fix.** It leaves them out. **Test:** `HeadroomTest.butNotWithFilesThatAreOnlyKept`. **Cost:** none.

A `catalog/` on another disk still counts against the data's. Subvolumes and overlays look like other disks and share their room, and to reserve too little is the worse mistake.
