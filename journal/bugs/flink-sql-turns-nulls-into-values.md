# Flink SQL turned nulls into values

Found by an independent tester (a model), with the manual's own query. No release had the function.

**How it showed.** Every null in a column beside `permacode_assign` came out as a value: `''`, `-1`, `false`, or the date 1969-12-31. With two calls in one
`SELECT`, the first's null code became -1, and the second's null id became `''`, which was added to the dictionary. Distinct counts were one too high, with
no error.

**Cause.** The function was an `AsyncScalarFunction`. Flink 2.2.1's `AsyncCodeGenerator` passes the other columns on with
`addSynchronousResult(index, resultTerm)`, and drops their null flags. Each call is an operator of its own, so a second call gets what the first has spoiled.
A stub with no Permacode in it does the same. Our tests had a null only in the id, which does not take that path.

**Options.** The function can't repair the other columns, since it never sees them. A synchronous scalar function would wait about a quarter of a second for
each row. A warning in the manual would leave the plain query wrong.

**Fix.** It is an `AsyncTableFunction` that gives exactly one row, with a null code for a null or invalid id. `AsyncCorrelateRunner` joins that row to the
input row itself, so no column is copied. The scalar form is gone, and Flink refuses a call in the `SELECT` list or in `WHERE` while planning.

**A wrong guess.** `FROM events, LATERAL TABLE(...)` looked like the form to teach. But Flink pushes `WHERE code IS NOT NULL` into that join, and then fails
with "Async correlate does not support projections or conditions". After `LEFT JOIN ... ON TRUE` it does not, so the manual has that form.

**What else was checked,** in Flink 2.2.1's source and with small jobs:

| Question | Source | Job |
|---|---|---|
| The order of rows | Always `ORDERED` (`AsyncTableUtil`) | Kept |
| Updates and deletes | The joined row takes the input's kind | Kept |
| Concurrent calls | `table.exec.async-table.max-concurrent-operations`, 10 by default. The old `async-scalar` key has no effect. | |
| Retries | Three, 100 ms apart, after a failure or an empty result | |
| The timeout | 3 minutes, retries included | At 1 ms, the job fails |
| A constant id | It is joined like any other | `EXPLAIN` adds nothing, and the job gives the code |
| Batch mode | No rule for it | Refused while planning |
| Object reuse | `AsyncWaitOperator` copies each waiting row | Right, with two calls |
| `AssignCodes`, for DataStream | No generated code: the caller's function gets the record itself | Nulls are kept, with and without object reuse |

**Test.** `AssignFunctionTest.nullsOfEveryTypePassTwoCallsAndAreNotAdded`. With the old function and its form of the query, three of the four rows were wrong.
`changesKeepTheirKindAndOrderAndCanBeFilteredByCode` and `aCallAmongTheColumnsIsRefused` hold the rest.
