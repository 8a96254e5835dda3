# A copy of a cluster and its original took each other's nodes

**Found by** an independent tester (a model), reading the code. Cases: `copy-joins-the-original`, `original-joins-its-copy`.

**How it showed.** A copy's node on a drained machine dialled the original. A node of the original was sent on to a copy, by a copy's node at a freed seed.

**Cause.** A node believed any pulse that named its cluster, and a copy let in any node of the cluster that it came from.

**Fix.** A node learns voters only from a pulse that names its id. A join tells its seeds, and a copy takes it only if they lead to the copy. The first case was run with `resume --nothing-lost` added. A client that knows no cluster yet still goes by whoever answers at its addresses (`HOW=writer`), and only the marks tell; no fix is possible there.

**Test.** `MembershipTest.aCopyDoesNotFollowAPulseThatIsMeantForAnotherNode`, `CatalogServiceTest.aCopyLetsInOnlyTheNodesThatHaveItsSeeds`.

**Cost.** A field in the join.
