# Loads took the room of the catalog's log, and adding nodes no longer helped

- **Found by:** An independent tester (a model), on real nodes.
- **Showed as:** Small loads filled three disks to their last block. Nodes were added, as the error advised, but the voters could not write their logs. There was no leader, and only larger disks ended it.
- **Cause:** Only moving replicas left a reserve. After one failed append a voter needs room for a whole new log.
- **Fix:** Every pack file, from a load, a repair or a merge, leaves twice the catalog's size and some more (`Headroom`, `BoundedFile`). That does not count as free space anywhere.
  Files that are written side by side, or candidates that spill, can still fill the disk for a moment, but none of them is kept.
- **Test:** `HeadroomTest`. The simulator's disks have no such reserve, so the whole case was run only on real nodes.
- **Cost:** That much of each disk, even if the catalog is on another. Two listings of `catalog/` for each file.
