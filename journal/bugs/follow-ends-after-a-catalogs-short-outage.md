# `--follow` ends after a short outage of a REST catalog

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** The catalog is down just when a token is due to be renewed. The follower ends with "Not authorized" once it is back.
- **Cause:** Iceberg's client never renews a token again after one failed renewal. `TableCatalog` calls the 401 a denial, so `Follower` doesn't open the catalog afresh.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/follow-ends-after-a-catalogs-short-outage.sh), which is expected to fail.
