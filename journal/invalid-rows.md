# Invalid rows, and how the rule is checked

## The problem

On two weeks of hourly files with ordinary dirt, the sampled doubts stopped 117 of 336 hours, and with every option 49 still stopped. A dictionary of UUIDs
refused one junk value a run, and no option made it a null. So an invalid value now keeps its row and gets a null code. That is safe only if someone can
see which rows those were, and a load may have millions of them.

## Where the list waits

It is written after the commit, with the output. A file's sections are read at once, so a row's number is known only when all of them have ended.

| | |
|---|---|
| The first few thousand, in memory | Not built. A list that stops can't be used to mend the input. |
| Read the dirty sections again | Not built. It keeps nothing, but junk is spread evenly, so every dirty hour would read and canonise all of its rows twice. |
| **Blocks of 64 KiB for each section, in the spool** | Kept. They get a 64th of the task's memory, and then spill. The test lists 60 MB of values with `--memory 96m`. |

Of 10 million rows in Parquet, 100,000 were junk in one file and nulls in the other. The writer took 10.9 and 10.3 core-seconds for the junk, against 10.0 and 9.5
in turns with it, so about 8 µs for each invalid row. A third pair was spoilt by the meter. The machine was oversubscribed four times, so wall times say nothing.

The list is JSON Lines. In CSV, junk such as `=cmd()` or `#REF!` would be opened in a spreadsheet. An output of codes alone may go to people who must not
see the ids, and a mistyped id is still nearly an id, so that list has only files and rows.

## What each interface keeps

Only the words for a row's place, as an `Origin`. Spark had judged each file, then each partition, and then scraps of small partitions together on the driver,
all to make a sample large enough. With every row tallied, a partition of one row is no special case.

A Spark frame whose cached rows are lost finds its codes by string. It carries the load's rule with it: by the dictionary's newest, an `alter` in between would
have changed which of its rows are null.

## The checks

    bin/bench dirty-hours [--as integer]

Each of 336 hours has 20,000 rows in six parts: 2% are null in ten spellings, 0.3% are junk, 1% are respelled, and one part in ten is respelled throughout. For UUIDs and for integers,
no hour stopped, every list of invalid rows was exact, and all 300 counts equalled DuckDB's.

The matrix of exports gained ids like `user_17`, upper-case hex, and 88 respelled files, half of them with one odd row. With the sampled doubts, 44 of the 88 gave a
wrong code with exit 0. They share a dictionary for each table, so one that passes can help the next. Now none does. Of all 1,065 exports, 517 were right at once, 398 with their options,
and 149 were refused. The one wrong result was of a file cut by nine bytes, which were exactly its last row. Nothing can notice that, so it is no longer exported.

**The first scan of every row refused ordinary text.** It took any 16 bytes with a UUID's version and variant for a raw UUID, and the tests' `用户-é-282xxx`
has both. A test that a sample seldom meets is met in every load once all rows are put to it.
