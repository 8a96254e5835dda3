# A cached table of a standby keeps erased values

**Found by:** an independent tester (a model).

**How it showed:** `CACHE TABLE` over `permacode_decode` of a restore that was not resumed still gave a value 7 s after its erasure. The same query without the cache gave null, and so did a cached table of the original.

**Cause:** Spark uses a cache while the plan is the same, and a lookup's plan has the version. On the original an erasure is a new version, so the cache is passed over. A standby hides the value with no new version.

**Decision:** It is a limit, which `sql.md` and `erasing.md` now state. Spark's cache keeps the bytes in either case, and also gives them on the original for a frame, or for a lookup that names its version.

**Options:** A plan could include the erasures that a standby has heard of. A version doesn't carry those, so that would take a new field in the protocol, and would mend only one of these cases.
