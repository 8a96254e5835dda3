# `status` told of nodes at port 0

**Found by** an independent tester (a model), on a copied cluster.

**How it showed.** "Node 127.0.0.1:0 is down. Start it again", though no node can run there.

**Cause.** Port 0 stands for a member that has no address, and nothing said so.

**Fix.** `status` says it, and names the ways on. The name stays, since `drain` takes it.

**Test.** `StatusReportTest.itSaysThatPort0IsNoAddress`.

**Cost.** None.
