# A forgotten day's straggler stops the table

**Found by:** an independent tester (a model).

**How it showed:** After a day was deleted and forgotten, a retry of one of its hours was rightly refused. It left a note, and readers refused the whole table.

**Cause:** A refused run keeps its note if its folder is empty, and nothing tells a straggler from a new hour.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/straggler-of-a-forgotten-day-stops-the-table.sh), and expects the fault.
