# Tables of bitmaps, and SQL

**Problem.** A file for each group does not scale: one day by three columns made 231,272 files, and there was no intersection.

| Choice | Why | What lost |
|---|---|---|
| A cell ends at about a megabyte, at a container's boundary | Sparse groups stay one row, and no cell grows without limit | Fixed ranges of codes, not built. At 2^24 a sparse group has a row for nearly every code, and at 2^32 a cell reaches 512 MB |
| Group columns are always text | A day with a null can't change the table's schema, and the rules for spellings stay those of files | Typed columns |
| Cells are dealt to 256 partitions by group, as rows are | One path serves roll-ups, questions and audiences, and it spills | Holding every group's union at once |
| Mixed operators need brackets | SQL ranks `&` above `-`, and Python the other way | Choosing one |
| `=` refuses a cell in another spelling | `hour=7` would silently miss `hour=07` | Comparing numbers, which makes releases 7.1 and 7.10 one |
| Spark and Trino use the RoaringBitmap library | They need a mutable set on Java 17, and the engine's own cost dominates | Our own bitmaps |
| Spark's lookups in SQL are generators | Spark itself then gives each a node, which the connector already runs in batches | A rule that pulls them out of any expression |

`Union` looked at every part for every key, which is quadratic for 200,000 small cells. Parts now queue by their next key.

## What the profile showed

20.8 million rows from pyarrow, on 8 busy cores, one run each.

- In 1,000 groups, about half of the samples held each row against its page's bounds. A dictionary page's entries are now checked once.
- In 200,000 groups, naming, ranking and checking the spellings of the groups ran on one core or under one lock. Those are now parallel.
  `Groups.find` remains, with three misses of the processor's cache for each row of a plain page.

Neither change's own gain was timed.
