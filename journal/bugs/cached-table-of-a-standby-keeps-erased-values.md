# A cached table of a standby keeps erased values

**Found by:** an independent tester (a model).

**How it showed:** `CACHE TABLE` over `permacode_decode` of a restore that was not resumed still gave a value 7 s after its erasure. The same query without the cache gave null, and so did a cached table of the original.

**Cause:** Spark uses a cache while the plan is the same, and a lookup's plan has the version. On the original an erasure is a new version, so the cache is passed over. A standby hides the value with no new version.

**At first** it was stated as a limit, on the wrong guess that a fix needed a new field in the protocol.

**Fix:** A decode's plan has the dictionary's last erasure, which the leader already tells. So a new query passes over an older cache, also where it names its version. A standby can't tell its last erasure, so there each query has a random number, and no cache is used.

**Test:** `CacheChecks`. Its tests of a standby and of a named version failed on 0.7.0's jar.

**Cost:** One request for each query that decodes, which waits up to 5 s if there is no leader. The cache still holds its bytes, and a frame that was made before the erasure still reads them: that is the user's own copy.

**A second tester (a model)** found that a snapshot asked only once, so its later frames still read the cache. Each frame now asks. They also found that `UNCACHE TABLE` after an erasure drops nothing, since Spark looks for the cache by the new plan. That was already so for the latest version. It is not mended: the manual now advises `CLEAR CACHE`, which a test follows.
