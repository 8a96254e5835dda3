# A repeated drop skipped an earlier leader's leases

**Found by** [a second reader](loosened-tests.md#the-witness-leases-and-zones) (a model).

**How it showed.** A leader committed a drop and lost the lead. The client's retry returned at once, while a node that was cut off went on decoding for the rest of its 5 s.

**Cause.** A new leader waited out [earlier leases](../leases.md#ending-a-lease) only for the dictionaries that existed when it took office.

**Fix.** It waits for those of dropped dictionaries too.

**Test.** `LeasesTest.norWhenADropIsRepeatedToTheNextLeader`.
