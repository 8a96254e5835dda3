# A forgotten day's straggler stops the table

**Found by:** an independent tester (a model).

**How it showed:** After a day was deleted and forgotten, a retry of one of its hours was rightly refused. It left a note, and readers refused the whole table.

**Cause:** A refused run keeps its note if its folder is empty, and nothing tells a straggler from a new hour.

**Fix:** No run can write to a forgotten folder until it is [reopened](retry-refills-a-forgotten-hour.md), so readers pass over its notes until then, a killed straggler's too.
The notes stay, so the hours that were refused meanwhile are missed once it is reopened. (A tester, a model, found that a closed `--out` itself kept none at first.) A reader that finds no file at all heeds them at once.

**Test:** `FloorsTest.aForgottenDaysStragglerStopsNoReaderOfTheTable`, and [the script](../../verification/known-issues/cases/fixed/straggler-of-a-forgotten-day-stops-the-table.sh).
