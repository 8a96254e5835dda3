# A leader that cannot be called keeps the lead (open)

**Found by:** an independent tester (a model), reading the code.

**How it showed:** With its port closed to all (`leader-closed-to-callers-keeps-the-lead`) or to writers (`leader-that-writers-cannot-reach-stays`),
every load failed for as long as that lasted.

**Cause:** Its letters and their answers use connections that it opened, so its followers are content. They only send callers on to it.

**Fix:** Not tried. A follower could forward the requests of a client that says it cannot reach the leader, and a leader that no voter can call could
hand over.

**Test:** `UnreachableLeaderTest`, two tests that are expected to fail.

**Cost:** None yet.
