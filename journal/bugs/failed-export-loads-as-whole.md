# What an exporter adds to the rows became users

Cases: failed-export-loads-as-whole, row-of-types-becomes-a-user, row-of-totals-becomes-a-user, unload-manifest-becomes-users.

**Found by** an independent tester (a model), from public reports on ClickHouse and Redshift.

**Showed as** exit 0 with half an hour and its error as a user; or with `String`, `Total`, `0` or a manifest's lines as users.

**Cause.** Of the lines that are no data, only comments, rules and `(7 rows)` were known.

**Fix.** Each is refused by its own evidence: the error's text (`FailedExport`), a row of nothing but types right below the header (`TypeNames`), a last row that is named or set apart as totals (`Totals`), and the start of a JSON
document of several lines (`Misnamed`). A general rule, "the last value is the only word", was rejected: it refuses `guest` after UUIDs.

The first fix looked at the chosen cell alone, and a second tester (a model) had it refuse a first group called `IPv4` (first-row-ipv4-is-refused). A third found
that the list of names lacked the geometric types and intervals (row-of-types-with-a-polygon-is-a-user).

**Test.** `LostRowsTest.isRefused` and `isRead`. **Cost:** a real user called `Total` in the last row needs `--as-is`.
