# SIGTERM waits for a silent catalog

It is open.

- **Found by:** The project's developers (models).
- **Shows as:** A command that waits for a PostgreSQL catalog ends on SIGTERM only when that wait does, after 60 s. With a silent REST catalog it was still running after 15 s too.
- **Cause:** The signal interrupts the command's thread, and a read from a plain socket doesn't notice that.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/sigterm-waits-for-a-silent-catalog.sh), which is expected to fail.
