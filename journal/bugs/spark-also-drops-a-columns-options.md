# Spark's `also` dropped a second column's options

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** `users.also(users.maxNew(5), "friend")` had no limit, and a second column's `as` was not applied.
- **Cause:** Columns of one dictionary share a load, which took the first one's options.
- **Fix:** A later column's own options are refused unless they equal the first one's.
- **Test:** `ValueChecks`, in its load of several columns.
