# ClickHouse's recipe counted a missing column as null

**Found by:** an independent tester (a model).

**How it showed:** One day's table lacked the query's column. Its users went to a null campaign, and the real one had 1 for 3.

**Cause:** ClickHouse fills a missing column of Parquet with nulls by default.

**Fix:** The page's query switches that off, and so fails as `count` does.

**Test:** `OtherEnginesTest.theirQueriesCountExactly`.

**Cost:** None.
