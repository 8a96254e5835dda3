# Idle connections fail a gateway's probes

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** From its 2,048th connection a gateway hangs up on every new one, also those of `/health`. The chart's probes then take the pod out of its Service, and restart it.
- **Cause:** `WebServer.start` lets idle connections take all that the JDK's server allows.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/idle-connections-fail-the-gateways-liveness-probe.sh), which is expected to fail.
