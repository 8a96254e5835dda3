# A lost list of withdrawn credentials looked like none

**Found by:** a review of the manual (a model).

**How it showed:** A server restarts with a copy of its credential from before a withdrawal, and lets the withdrawn one in again.

**Cause:** Only the credential had the list. And with `withdrawn/` gone, the authority's next list left the earlier ones out.

**Fix:** A server keeps each list that it starts with, a node in its own folder and the others in the state folder (`KeptWithdrawals`). The authority refuses to work with a list and no `withdrawn/`.
A server that has neither the list nor its own folder is in just the state of one that was never given it.

**Test:** `SecurityTest.aPlainClusterTakesUpTlsAndThenWithdrawsACredential`.
