# An empty node at a moved folder's old address shuts that folder out (open)

- **Found by:** An independent tester (a model), on real nodes.
- **Steps:** On four nodes, create a dictionary with one replica and load it. Stop the node that is no voter, and move its folder. Start an
  empty node at the old address, as a supervisor might, and then the real folder at a new one.
- **Shows as:** The real folder is refused, and its node exits 2. It has the only copy of its shards, so reads and loads that need them time
  out. Nothing is lost, unless someone takes the refusal's last advice and empties the folder.
- **Cause:** `Admissions.formerSelf` gives an empty folder the id of the member at its address. `Admissions.refuseIfRunning` then prefers
  whichever node runs with that id, whatever it holds.
- **Meanwhile:** Stop the empty node, and start the real folder again.
- **Fix to try:** Record in the catalog that a member was taken over by an empty folder, until that has proved its shards. Meanwhile let a
  folder that brings the id take it back, and make the other a new member. This changes the catalog's format.
- **Test:** `MovedShardsTest.evenIfTheEmptyNodeStartsFirst`, expected to fail. The other order works.
