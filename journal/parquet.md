# Reading and writing Parquet

## The problem

The standard hour reads 83 million 36-character ids from 32 Snappy files (2.7 GB) and writes as many codes, from a JVM
that has just started. The whole job should take under 3 s and 45 core-seconds. First trials of the libraries, warm and
on one core, put decoding alone at 6 to 12 core-seconds, about as much as the join.

The figures below are for whole processes, start-up included, on Temurin 25 and a 32-core Xeon that had other work (load
average 6 to 25). Files were in the page cache. Ranges are three alternating runs. The harness was a throwaway: a pool
of 32 threads that put every value in a batch and summed each value's last byte. All readers gave the same sum.

## Who decodes the pages

Files from `bin/bench generate --hour 1`, which parquet-java writes. ParallelGC.

| Reader | Wall s | Core-s | With an AOT cache: wall s | Core-s |
|---|---|---|---|---|
| parquet-java 1.18.2, `ColumnReader` and the stock codecs | 2.1-2.3 | 43-48 | 1.5-1.7 | 34-40 |
| Hardwood 1.0.1, byte and offset batches | 2.2-2.9 | 45-64 | 1.1-1.6 | 22-33 |
| Our page loop over the library's Thrift classes and native codecs | 0.71-0.85 | 13-18 | 0.53-0.56 | 11 |

The order was the same on DuckDB's files, with G1 and no cache: 48-51, 29-32 and 12-13 core-seconds.

Either library would take half or more of the whole budget, so pages are decoded here. The first plan was to do only the
common encodings and hand the rest to parquet-java. But the delta encodings and byte stream split came to about 200
lines, and a second path would have needed its own error handling and bounds on memory. parquet-java, DuckDB and Arrow
check our decoders and writers in the tests instead.

What keeps the loop cheap: no object for a value, page buffers from a pool, and file reads of 256 KiB, so that the JDK's
hidden copy stays in the cache.

## Snappy is most of what is left

On one thread the hour takes 6.1 core-seconds, of which Snappy is about 4.3. Random hex is its bad case: 7.4 to 7.9
elements a row, for a gain of about 15%.

| Decompressor, warm | ns a row, DuckDB's file | pyarrow's file |
|---|---|---|
| snappy-java 1.1.10.12 (JNI) | 45-51 | 54-55 |
| aircompressor 3.3, native through the foreign function API | 62 | 68-69 |
| aircompressor 2.0.3, Java | 76-80 | 85 |
| A branch-free Java loop, with input and output in one array | 56-57 | 56-57 |

The guess was that mispredicted branches dominate, and that the branch-free loop would reach 30 ns. It didn't beat
snappy-java even with incomplete checks, so the 40-line trial was dropped. snappy-java costs 45 ms to load.

A later profile of a real load (`--scale 0.3`, codes only, on an EPYC) asked whether fewer copies would pay. Of the writer's 10.7
core-seconds, Snappy had 1.33, moving values into batches 0.26, reading the file 0.11 and writing the codes 0.05. So mapping the file
or decoding in place could save 3% at most, and neither was built. Arrow 25's own C++ Snappy took 46 ns a row on such pages, against
53 for ours inside the load, which leaves little for another library to win.

## Warm-up cost more than the work

Writing plain codes is a copy, a checksum and a loop for least and greatest, yet it took 7 to 10 core-seconds. With only
the C1 compiler it took 1.2 to 1.4 of user time instead of 5 to 6, which pointed at profiling. The compilation log agreed: the one
small loop stayed in profiled code for 100 ms, with 32 threads updating the same counters. Making the loop smaller didn't
help, and nor did turning tiered compilation off. An AOT cache, which carries a training run's profiles, did:

| Writing 83 million codes | Wall s | Core-s |
|---|---|---|
| No cache | 0.48-0.59 | 7.2-9.6 |
| AOT cache | 0.20-0.26 | 2.0-2.5 |

So the launcher's training run must read and write Parquet.

Pages of values had the same trouble, with one call for 13,000 rows. With strides of 64 rows, and the UTF-8 check taking eight bytes
at a time, in three turns on a quiet 32-core EPYC:

| | Wall s before | After | Command's core-s before | After |
|---|---|---|---|---|
| `decode` of 10 million codes in one file | 1.04-1.39 | 0.89-1.03 | 13-17 | 10 |
| `export` of 17 million strings | 0.99-1.21 | 0.88-0.93 | 15-16 | 12 |

## How codes are stored

Both forms are in commit 8fb5a90, chosen by `-Dplain=true`. Random codes up to 325 million, G1, no AOT cache:

| Encoding | MiB | Wall s | Wall s with fsync |
|---|---|---|---|
| `DELTA_BINARY_PACKED` | 299 | 0.55-0.60 | 0.64-0.71 |
| `PLAIN` | 634 | 0.55-0.78 | 0.81-1.05 |

Delta packing was the expected winner, and it is smaller and faster. parquet-java, DuckDB, pyarrow 24 and Polars 1.44
all read it correctly. But fastparquet 2025.12, one of pandas's two engines, returned wrong numbers for 47,052 of 50,000
rows and raised no error. It read the plain file correctly. A wrong code that looks right is the worst thing this product can
cause, so codes are plain, at the price of about 0.2 s. On a slow disk the price is higher, and delta packing would be worth
bringing back as an option. Later, [a Zstandard frame](writer.md#outputs) halved the plain pages instead.

## Adding a column

The other columns' chunks are copied as bytes, and only their offsets in the footer change. The footer keeps the input's
`created_by`, because readers go by it to distrust old writers' statistics.

Arrow's stored schema could simply have been dropped, but it is the only record of time zones, durations and categories,
so the other columns would have changed type. Parsing and rewriting it needs arrow-vector. Instead the new FlatBuffers
message holds the old one whole and points at its fields.

Whether values are UTF-8 is known only after the last one. The schema is in the footer, so the string annotation is
decided then, with no second pass.

## What was checked besides the test suite

- 45 files from pyarrow, pandas, Polars and fastparquet, in both page versions, five codecs and four encodings. pyarrow
  saw the same table, types included, plus the right new column, and Polars the right new column.
- 518 files from pyarrow 25, DuckDB 1.5, Polars 1.44 and fastparquet, through `load --out` and `decode`: 24 column types in every
  encoding, codec and page version, with nested neighbours, page indexes, Bloom filters, empty row groups, pages of nulls and one page of
  3 million rows. One gave unexpected codes: Polars had written a UUID column as plain binary, which no reader can tell. For 40, pyarrow
  or DuckDB can't read the input itself, so the codes were checked but not all else.
- Spark 4.3.0 wrote a file with nested columns, then saw and filtered on the new column.
- `DamageTest` with `-Dtrials=15000`: 225,000 damaged files in a 400 MB heap. Each was read to its full number of
  rows or refused with the file's name.
