# A late segment failed `ActsOnlyOnceWitnessed`

The check was wrong, and the product has not changed.

- **How it showed:** At d2248610, seed 1994 failed with "deletes ... before the witness has its load's abort", and seed 6600113 with "before the witness has the move of shard 1".
- **Seed 1994:** A node copied a load's segment of shard 2 at 16.4 s, and waited for that of shard 1. The witness went down at 17.5 s, shard 2 left the node at 18.6 s, and the load was aborted at 24.5 s. The node sealed the file only at 26.9 s, and swept it at 27.0 s. It never reported the segment as durable.
- **Seed 6600113:** A slow node built a segment of shard 1, and its sync of the folder ended 68 ms after that shard had left it. The node swept the file, and kept every slab of the shard that it had used. The shard's three holders had the version.
- **Cause:** A segment that becomes durable after its shard has left counts for no commit, so no history that a fence can bring back needs it. The check knew that only for moves, and only for segments that were copied from another node.
- **Options:** The node could keep such a file until the witness has the move. That takes room, and protects nothing that was promised.
- **Fix:** `isLateSegment` excuses such a segment, built or copied, for aborts and for moves. It now also requires that the shard has not come back, since a returning shard takes up its leftovers. The file's other shards are judged as before.
- **Test:** Both seeds pass, and their traces are the same up to the deletion. `PlantedBugTest` still catches the sweep before a witnessed abort, and the release before a witnessed move.
- **Wrong guess:** That the fence's runs or the deletion of dropped dictionaries' files were at fault, as the largest recent changes.
