# `--require` was met by a table that `--where` rules out

- **Found by:** An independent tester (a model).
- **Showed as:** With `tables/region=R/dt=D`, a day that only one region lacked passed `--require`, and that region's count was low with status 0.
- **Cause:** The required steps were held against the union of all files.
- **Fix:** Each set is held against the files that its own conditions allow, and so is each value of a folder's column that `--by` or a list names. See [the design](../questions-as-they-were-asked.md).
- **Test:** `AskedQuestionsTest.anotherRegionsTableDoesNotMeetARequirement` and `aMonthNeedsOnlyItsOwnDays`.
- **Cost:** `--by region` is refused if a region began or ended within the range. Narrow the range, or leave that region out with `--where`.
