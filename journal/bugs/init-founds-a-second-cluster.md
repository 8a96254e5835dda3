# `init` on emptied seeds founded a second cluster

**Found by** an independent tester (a model), reading the code. Cases: `init-founds-a-second-cluster`.

**How it showed.** The seeds were drained and emptied, and a start-up script ran `init` while the real cluster ran.

**Cause.** They founded before the real leader's next call, which came every 3 s.

**Fix.** The leader calls twice a second, and the first seed listens for 1.2 s after its start. Any other member that has missed its leader for 10 s calls the seeds once a second,
and they found nothing while that member answers.
Until some node of the real cluster is heard, the seeds see just what new ones do. [The witness](../witness.md) now knows the cluster then, and `init` needs a token that is new at each start.

**Why it needs a witness.** Take a new cluster whose seeds have just started on empty folders, and an old one whose seeds were drained and emptied while its voters are down.
The seeds have the same files (none) and options, and get the same messages (none from any voter), so whatever founds the first founds the second. The other nodes of the old cluster may
be down too. Only the client could know more, and a remembered cluster at an address is also what it sees when someone deletes a cluster on purpose and starts anew; nor does a start-up script
on an emptied machine remember anything. A token that `init` must be given once would be in that script too, but one that changes at each start is not.

**Test.** `StrangersTest.initOnEmptiedSeedsFindsTheClusterThatRuns` and `WholeNodesTest.emptiedSeedsFoundNoClusterWhileAMemberLooksForItsOwn`; `RestoredDisksTest.initFoundsNoClusterOnDrainedAndEmptiedSeedsWhileTheirsIsDown`.

**Cost.** `init` ends no sooner than 1.2 s after the first seed's start, except with one seed or under `cluster start`. In a long outage, every node calls the seeds each second. A new cluster at an old one's seeds waits until that one's nodes are stopped.
