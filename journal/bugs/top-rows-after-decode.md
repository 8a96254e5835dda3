# top-rows-after-decode, offset-after-a-lookup

Found by an independent tester (a model), reading the code.

**How it showed.** On two executors, a limit on a sorted frame gave other rows than the first after `decode`, `encode` or `load`. On Spark 4, so did an offset alone.

**Cause.** Spark plans a top-N only if the sort is right beneath the limit. With a node of the connector's between them it keeps the blocks that it
fetches first.

**Fix.** The optimizer rule `TopRows` numbers the rows by partition and position where they leave the connector's nodes, and sorts by that beneath the
limit or offset. Moving the limit down would not do: a filter on the code, or cached rows, can be in the way.

**Test.** `OrderChecks`, which holds eight uses against `withColumn` on two executors.

**Cost.** Such a limit runs a task for each partition, even for `show`. With a filter on the code, it looks up every row.
