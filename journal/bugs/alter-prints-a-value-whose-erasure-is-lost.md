# `alter` prints a value whose erasure is lost

**Found by** an independent tester (a model).

**How it shows.** The disks go back to before the erasure of an id with padding. `decode` is refused, but `alter --as integer` prints that id and its code in its refusal.

**Cause.** `KindAudit` reads with `Lookups.forRule`, whose strings must not reach the caller, and `refuseIfPaddedId` quotes one.

**Fix.** The value is [hidden](../erasure-lists.md), and a refusal is made only from what any reader may see.

**Test.** `LostErasuresTest.alterQuotesNoHiddenValue`, and [its script](../../verification/known-issues/cases/fixed/alter-prints-a-value-whose-erasure-is-lost.sh).
