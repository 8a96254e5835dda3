# An empty node at a moved folder's old address shut that folder out

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A node with the only copy of some shards was moved. A supervisor started an empty node at its old address first. The real folder was refused, so reads and loads that needed it timed out.

**Cause.** An empty folder gets the id of the member at its address, and of two folders with one id the running one kept its place, whatever it held.

**Fix.** A node tells of which dictionaries it has files. The running one gives way if it lacks shards of a dictionary with one replica, of which the other has files. It must have no file of any such dictionary itself,
none may be on its way to it, and every other node must be up and whole. So the two can't take turns, and the change is the one that stopping the empty node would make. The empty node is refused at its next join.

Not done: refusing the empty folder, which would keep a lost disk from healing; and making it a new member, which could be given only copies while the real folder is merely unmounted.

**Test.** `MovedShardsTest.evenIfTheEmptyNodeStartsFirst` and `butNotOnceThatHasTheOnlyCopyOfSomethingElse`.

**Cost.** A field in the answer to `Identify`, and a listing of the folder for it. Where the conditions don't hold, the refusal is as before, and says to stop the other node.
