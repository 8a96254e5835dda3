# Each bitmap cell names its dictionary

## The problem

A mark is in a file's footer, and a SQL function sees only cells. So ClickHouse, Trino, and Spark behind a checkpoint counted a user and a device, each with code 1, as one.

## Where the name can go

| Option | Outcome |
|---|---|
| Two empty buckets, with keys above every code | The first plan, since the cell stays Roaring from end to end. pyroaring, Java and ClickHouse counted such cells rightly. Go's source (0b2ce2b) rules it out: after `ReadFrom`, `Validate` fails with "empty container", `IsEmpty` is false for the empty set, and `Maximum` asks the last bucket, which is empty. CRoaring (6609459f) and Doris (008ad4dc) pass over empty buckets. |
| A column beside the bitmap | No reader could object. But `permacode_union_agg(bitmap)` never sees it, so every query that users have would stay unchecked, and a `SELECT bitmap` drops it. |
| Members above the highest code | Every other reader would count them. |
| **16 bytes after the bitmap** | Chosen. Portable Roaring says its own length, and none of the readers looks beyond it. |

For the last we read CRoaring's `roaring64_bitmap_portable_deserialize_safe` and `Roaring64Map::readSafe`, Go's `ReadFrom`, `ReadPortableFrom`, `FromUnsafeBytes` and `UnmarshalBinary`, and Doris's `Roaring64Map::read`.
The tests run pyroaring and ClickHouse on such cells. Go and Doris were not run.

The only readers known to refuse the tag are our own of 0.6.0, which demand that no bytes are left over. They fail with an error, so the Spark jar and the Trino plugin must be upgraded with the command.
Bitmap files get no tag: they have a manifest, and are handed whole to other systems. The exception is a `.roaring` file that is made of tables with tags and no mark. Its manifest names nothing, so two dictionaries' files were counted as one.

## What the name is

It is the identity that marks begin with, which a rename, a restore and a new version all keep. So two cells' tags differ only where their marks would already be refused.
The history is left out. Comparing two takes the later one's list of eras, which [can't be short](marks.md#a-mark-cant-be-short-and-whole).

A tag only refuses. Old cells have none and must merge with new ones, and the result keeps the tag, so a tag does not prove that all of a cell's codes are that dictionary's.

## Spark

`permacode_bitmap_agg` gets its tag when the query is planned, from the marks that were traced for the check of merges. If the trace breaks, as at a checkpoint of codes, the mark in the column's metadata serves.
That may be stale, but a wrong tag can only cause a refusal.

A cast to `int`, and `explode(permacode_codes(...))`, broke the trace and showed no mark, so their cells had no tag. The walk for sets now goes on behind both, and still records the break: a narrow cast may change a code, so what it finds names a dictionary and verifies nothing.
We did not follow every function, as a load's search for codes does. `users.code * 10 + devices.code` is a sound key of pairs, and would be refused.

## What it costs

12 million rows in 200,000 skewed groups, with `--local`, on five cores of an overloaded machine. Four runs of each, in turns:

| | 0.6.0 | With tags |
|---|---|---|
| `bitmap --table`, seconds | 2.66, 2.68, 3.08, 3.58 | 2.76, 2.81, 3.27, 3.32 |
| `count --by`, seconds | 1.33, 1.34, 1.38, 1.53 | 1.31, 1.32, 1.44, 1.68 |
| The table, MB | 44.2 | 44.7 |

The runs differ among themselves by more than the releases do, so a cost of a few percent would not show here.
