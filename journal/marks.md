# What may be counted together, and marks that stay short

## The problem

Marks kept two known dictionaries apart, and nothing else. Each of these gave a wrong count with exit status 0:

- Bitmaps of codes that had lost their mark were merged with marked ones: 1,800 users of two dictionaries were counted as fewer.
- `bitmap` checked the marks of `--column` but not of `--by`, so code 1 of two dictionaries of shops was one group.
- No manifest said what was grouped by, so `count --by-name` merged campaign 7 with site 7.
- pandas writes a column of integers as `7.0` once it has a null, and campaign 7 was two groups.
- The pandas recipe for the gateway dropped the mark, so ann's code decoded as a phone.

And marks had two costs. Each Parquet output held every era three times, nearly 70 bytes for each leader that had ever committed. To show Spark
the mark, outputs were given a schema of Spark's, which fixed types that Spark chooses by its settings, and hid any column that pyarrow added later.

## One rule

Two things are known to be the same, known to differ, or neither. The first are merged, the second never, and the third on the user's word,
`--assume-same`. `Origins` is that rule, for codes and for groups, in `bitmap` and in `count`. Where nothing has a mark there is nothing to compare, and
the user's own integers are counted as before. An empty bitmap has no origin, or an hour with an empty file would stop the year's count.

We meant to refuse a manifest of an earlier release too, since it doesn't say what it was grouped by. Then every count across the upgrade would need
`--assume-same` for years, and that option would switch off the other checks for those who keep most. Such manifests are taken as they always were.

## Spellings of a group

| Option | Why not |
|---|---|
| Always write `7.0` as `7` | Releases `7` and `7.0` of an app would merge, and a stored `7.0.roaring` would no longer meet tomorrow's. |
| Do so if all of a job's names are numbers, as DuckDB's sniffer does | A file's name would depend on the day's other rows. |
| Refuse every `7.0` | It stops those whose groups are all spelled one way, and whose counts are right. |
| **Refuse when two spellings meet** | Chosen. It is certain that there are two readings, and `--as` settles it in `bitmap` or, for stored bitmaps, in `count`. |

It misses a glob that picks one spelling's files. A Parquet float has no spelling, so a whole one is simply read as its integer.

## A mark can't be short and whole

We looked for a mark of bounded size that still compares with any other: a digest of the old eras, checkpoints at powers of two, an accumulator.
There is none. Any era may be where a copy went its own way. Given the latest mark and the two candidates for era 1, a comparison tells which it
descends from, then the same for era 2, and so on. So the latest mark holds at least a bit for every era, and as many as we want of safety.

But only the *later* of two marks needs the list. The earlier needs only its own era. That allows:

| Option | Bytes a file for each era | |
|---|---|---|
| As it was | 70 | |
| No schema for Spark | 45 | Needed anyway. |
| Ids of 32 bits in Base64 | about 16, worked out | Still without bound, and weaker. |
| A new leader keeps the era if a majority remembers it in memory | 45 for each full restart | Not built. It puts the marks' safety into elections. |
| **The whole mark in the manifest, and the newest 12 eras in each file** | 0 after 13 eras | Chosen. A file of 20 rows had 1,289 bytes, and 1,830 after 50 restarts. |

An abridged mark gives a third answer, "too far apart", which is the unknown of the rule above, and never a wrong one. `MarkTest` holds that against
a random tree of histories. Marks are merged from the newest back, and each lends the chain its eras, so a year of days needs no whole mark. The
price falls on files that are copied away from their manifests, and counted against others over 12 leaders older with none in between.
Spark writes no manifest, so it still writes whole marks: with abridged ones, January against December would be refused for all of its users.

## A year of manifests

`count --by-name` of 8,760 hourly folders of one tiny bitmap each, whose marks grow to 500 eras, beside the same with one era. Three runs of each, in
turns, on a busy 32-core machine:

| | Seconds | Peak resident |
|---|---|---|
| One era | 2.4 to 3.5 | 460 MB |
| An object for each era of each mark | 5.2 to 6.6 | 1,360 MB, and out of memory with `--memory 128m` |
| Eras as interned text | 4.1 to 5.1 | 600 MB |
| The same, checked once and searched by halves | 4.4 to 5.5, and 0.4 core-seconds less | 600 MB |

We guessed that parsing the eras was the cost. What remains is reading 48 MB more of JSON, in manifests that would otherwise be nearly empty.

## Spark's schema

Outputs no longer get one, which deleted the table from Parquet's types to Spark's. The connector reads the mark from the footer in any case. What is
lost is that a copy which Spark writes of such an output has no mark, and the rule above now refuses to mix that in silence.

The command, Spark and the gateway looked for a mark in three different sets of places: Spark missed the one on an Arrow field. `MarkKeys` is now the one list.

## Many files

`count` held every manifest, alias and listing before it read a bitmap, over 1 KB a file, and 200,000 files ran out of 256 MB. It now checks its folders a
portion at a time, and keeps 40 bytes of each file, with a fingerprint so that what it counts is what it checked. Adding each portion to running unions would
keep nothing, but `--by-name` would then hold every group's union at once, where it now holds one for each core.

## Runs

`count` sizes its batches by the files' bytes, and the reader made 8 KB of each run of 6 bytes, so 30 files of 65 KB ran out of a gigabyte. Smaller
batches can't help, since nothing tells a file's size in memory before it is read. A bitmap that is read now keeps its runs.

## A day of floats, alone

`count bitmaps/*/7.roaring` gave 1 for 2, because one day's file was `7.0.roaring` and the glob never touched its folder. Only `bitmap` can know. It now wants `--as` when one
group is null and all others are whole floats, which is what pandas makes of integers. Without the null, an app's only release, `1.0`, would stop it. A whole day of
`007`, or of upper-case UUIDs, is still seen only by `count --by-name` of the folders.

## Marks fail closed

Up to 0.4.0, codes of an unknown origin passed. So every way in which Spark could hide an origin was a wrong answer, and each got a patch: over 50 kinds of
expression were followed by name, and a checkpoint's marks were noted as it was planned and found again by the order of RDDs' ids. Five known issues were left, and
real tables added two. Delta gives the files that `OPTIMIZE` or `UPDATE` rewrites the mark of the table's first write, so 50 codes of another dictionary
decoded to users, and 200 sound ones were refused. Iceberg writes no mark at all.

Now the default is the other way round. `Tracer` has a short list of nodes and of expressions, anything else breaks the path, and a break is a refusal
until the user vouches. **A wrong answer is never mended by adding to the list:** it means that something on the list is wrong. A lost mark needs no fix either,
since the command and Spark both refuse Parquet that has none.

| Choice | Other option | Why |
|---|---|---|
| Trace the optimized logical plan, for `decode` and writes alike | The physical plan for `decode`, as before | It needed the buffers of two-stage aggregates and five kinds of wrapper. The price: a partition that only a join leaves out now counts for `decode` too. |
| Trace when the lookup's operator runs, through its link to the logical plan | In an optimizer rule | `explain` and `cache` would run jobs and throw. |
| A vouch settles doubts, but is refused against a footer or lookup of another history | A vouch settles everything | It is the command's rule for `--assume-same`, and people will put `vouch` in every job. |
| A vouch ignores the mark that a table's schema shows | Refuse if that is another dictionary's | Delta keeps its schema through an overwrite, so a sound table could have no way on. `assumeSame` does go by it, since `vouch` is then the way on. |
| A write of a mixture gets a mark of no code | The latest mark that all parts share, as before | It saved a vouch only where a filter had already dropped the later codes. |
| A file that can't be read is a doubt | Skip it under `ignoreCorruptFiles`, as before | A fault may pass between the footer's read and the scan's, and a cache may have the rows. |

The list has a few nodes that the optimizer makes of listed ones: `Expand` for the keys of a query with two `count(DISTINCT)`, `WindowGroupLimit`, and those of
Python's UDFs. A stream's aggregate, and a join of two streams, are breaks: their state may be of any earlier run.

A load can't fail closed, since unmarked integers are what ids look like. With the short list alone it would have taken `coalesce(code, 1)` or a `rollup` of codes as values,
for ever. So for a load the tracer goes on past each break, to every integer that the cells are made of. `count(code)` and `hash(code)` now need `exact` too.

### Delta's files

We hoped that a footer would give Delta away. It has the same two keys as any file of Spark's. So there are two guards:

- Below `_delta_log`, `.hoodie` or `_spark_metadata`, a mark that is only in a file's schema counts as one of no code. The command does that as it reads the footer, so
  an output that it makes of such a file doesn't carry the mark out. Files with the command's own key cost no look at their folders. Hudi was not tried.
- A session that has opened a dictionary hands a new table a mark of no code. That holds even for a file that is copied out of the table.

What is left is a file that is copied out of a table which 0.4.0, or a session with no dictionary, began. It is like any file that another program has merged.

The root is that Spark's schema carries the mark, and every writer copies a schema. We thought of a writer of our own that puts the mark only under the footer's own key, which Spark never
copies. But either all that Spark has written so far would need a vouch, or the first guard would be needed anyway. It was not built.

### What it costs

One run of PySpark 4.1.2 on four cores of a machine that was overloaded and lost about half of its CPU to its host, in a barely warm JVM. So these are rough, and 0.4.0 was not timed beside them.

| | Jobs | The driver's process |
|---|---|---|
| Tracing a union of 21 scans, called from Python | 0 | 1.1 ms on the clock |
| `decode` of one file | 2 | 0.56 core-s |
| `decode` of 1,000 files of 100 rows | 2 | 8.8 core-s |
| A plain scan of those files | 1 | 3.5 core-s |
| A write of 300 columns of integers that are no codes | 1 | 0.89 core-s |

The walk is nothing beside the job over the footers, which 0.4.0 ran too: about 5 core-ms a file at most. A `decode` or `vouch` runs one for each scan, and so does a write for each column that
shows a mark or is named `…_code`. Other queries and checkpoints are no longer looked at. The connector lost about 600 lines, where we had hoped for 1,000: `vouch`, the tables' logs and
the words of a refusal are new.

Of the scripts that showed earlier bugs, two need the new step. The sound Delta table decodes all 200 rows after `OPTIMIZE` in a copy that vouches. The one for long values decodes computed
codes, and no longer finishes as it is. `ValueChecks` has the same check with a vouch.

## Writes below the root

The rule for writes first looked at a plan's root, and below `WITH`. Spark 4 runs `FROM src INSERT ... INSERT ...` as one union of commands, so both tables' files kept the mark that
Spark chose, and another dictionary's codes decoded to the wrong people. The rule now looks for writes at any depth, which also replaces the case for `WITH`.

## Marks that Python carries

pyarrow gives a joined table the first part's metadata, and pandas keeps `attrs` whatever becomes of a column. So a mark there proves nothing by itself. But to filter a coded table and decode it is ordinary.

| Option | Outcome |
|---|---|
| An extension type of Arrow's that names the dictionary | Tried with pyarrow 23. `equal`, `max`, `unique`, `count_distinct`, `sort_by` and `group_by` all failed on it, and codes are there to be counted. |
| The number of rows | It misses a column that is replaced. |
| A digest that ignores order, or a check that the codes are among the call's | Codes are dense, so two dictionaries of one size have the same set. |
| **A seal: the digest of the codes in order** | Chosen, for a whole column. A filter breaks it. Two tiny tables can have the same codes in the same order. |
| **The values beside the codes** | Chosen, and it overrules the seal. It serves filtered tables, the command's outputs and older files. Rows whose bytes differ from the decoded ones are encoded, since only the dictionary knows its spellings. |
| **A subclass of pandas' array, of the same dtype** | Chosen. A short list of steps hands the mark on, and any other loses it. pyarrow's arrays have no room for that. |

That leaves pyarrow's codes with no values and no seal that fits. `ours[1:]` and `concat_tables([ours, theirs])[-1:]` can be equal in every byte, so both are refused until the user vouches.
A seal in the command's footers would serve only an output of one file: a folder is read under its first footer, which is written before the other files' codes are known.

## A copied mark passes nothing

The command and Spark took a footer's mark for the whole of any file, so a device's code in a file that pyarrow had joined decoded to a user. A sound join has the same bytes. Both are now refused, as Python refuses them.
That needs a way to tell our own file from a copy:

| Option | Outcome |
|---|---|
| `created_by` | The first plan. It tells only for `--codes-only`: other outputs keep their input's, for readers that know its quirks. A copy of an output of pyarrow's input has the same one. |
| Python's seal in every output | It adds a SHA-256 of every code to the hourly load, and a read of the column to each check. |
| A digest of the chunks' sizes, under the footer's own key | The key is copied too, and sizes of small chunks can agree by chance. |
| **A seal in each chunk's own metadata** | Chosen. It costs about 30 bytes a chunk and no read. It stays with a chunk that is copied whole, as our own outputs do, and is lost when the cells are written anew. It is a checksum of the mark, so chunks that are appended from another file don't fit. |

Files of earlier releases have no seal, and Spark reads no manifests. They are known by how they describe a chunk: exactly `RLE, PLAIN`, with no `encoding_stats`. pyarrow writes those even with no dictionary.
What `mark` wrote in those releases has another program's chunks, and so counts as a copy away from its manifest.
We found no sound rule that spares it in Spark, short of reading manifests there: pyarrow's copy of such a file has the same keys and the same kind of chunks. So it is marked again, once.

### Joins that decode nothing

We had guessed that a program which joins files describes their chunks in its own way. parquet-java's rewriter doesn't: it keeps the encodings and drops the seals, so its join of two new outputs passed for an earlier release's own, and 4 users were counted as 2.
Its join of two files of Spark's passed as Spark's, by `created_by`.

| Option | Outcome |
|---|---|
| Refuse the key `original.created.by`, which the rewriter adds | `ParquetFileWriter.appendFile` joins files and adds no key. And an earlier release's sound output has that key if its input had. |
| Refuse every file that has no seal | All stored outputs, and all of Spark's, would need a vouch. |
| **Know the two writers by how they place chunks** | Chosen. A joiner may keep what a footer says of a chunk, but builds the row groups itself. |

Every release has written no `ordinal`, no offset index and a `file_offset` of 0. Spark indexes every chunk's pages, which `appendFile` drops, and writes only keys of its own, where the rewriter and parquet-java's other writers add one.
The command's output has our placing whatever its input had, so one more `encode` would have made a joined file pass again. A kept column whose mark is a copy therefore gets the seal `copy`.

These are signs, and no proof. They miss a program that rebuilds such a footer in every one of these points, and a joined file to which 0.6.0 has added a column. `JoinedFileChecks` runs both of parquet-java's ways, in Spark and in the command.

`bitmap` can't check values, and could have treated a copied mark as none. Then two days' copies from two dictionaries would have become unmarked bitmaps, and merged in silence, where 0.6.0 refused them. So it refuses, and names `mark`.

An output's manifest used to vouch for every marked column that it kept, which would have made a copied mark good again. It now leaves those out.

Spark's `decode` gives its lookup the value with the code, as a struct. A blank value passes under a sound mark, where an outer join may have made it, but not under a copy, where it is how pyarrow fills in a part that had only codes.

## Why `Suspects` stays

Deleting Spark's search for codes beyond the tracer's list would save about 150 lines, and let text load out of JSON that also holds codes. But that search is all that refuses
`coalesce(cast(user_code AS string), 'unknown')`, whose digits [once got codes for good](bugs/spark-loads-codes-as-text.md). The list alone can't: for a load, a broken path looks like any column of ids.
