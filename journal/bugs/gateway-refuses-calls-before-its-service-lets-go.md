# A gateway refuses calls before its Service lets go

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** Kubernetes signals a pod while it takes it out of its Service. An idle gateway refuses calls at once, so each upgrade or eviction can fail some.
- **Cause:** The chart has no `preStop` pause, and the gateway has none of its own.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/gateway-refuses-calls-before-its-service-lets-go.sh), which is expected to fail.
