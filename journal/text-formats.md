# Reading and writing text formats

## The problem

A value that is misread gets a code for good, so a reader must give exact bytes or fail. It must also be fast: the
standard hour has 83 million rows, which at 7 million rows a second is 12 core-seconds, about what the join itself costs.

Figures are millions of rows a second, unless they say otherwise, from `TextSpeed` (in the tests of commit 01e747b): random UUIDs,
three runs after a warm-up, on a 32-core Xeon that had other work. That work matters. Plain `.txt` read at 43 and CSV at 18 in one run, and at 26 and
11 in another that timed all formats in one JVM; the cause was not separated.

## CSV: a library or a byte parser

| Option | One core | Notes |
|---|---|---|
| FastCSV 4.4.0, read as ISO-8859-1 for exact bytes, a `String` for each cell | 6.6-7.9 | A callback handler would be faster; it was not timed |
| A parser over the read buffer, searching eight bytes at a time | 11-18.6 | Kept |

Speed was not the only reason. The byte parser knows where each row lies, so an output copies the row untouched and
appends a cell. The price is a parser to maintain, so a fuzz test holds it to a regular-expression model of the grammar.

## Splitting one CSV file

A line break may be inside quotes, so a thread can't start at just any line. Counting quotes is the usual answer, but
`5" disk` in an unquoted cell breaks the parity. Instead every span is searched for quotes under both guesses about how
it starts, with the parser's own rule, and spans that a cell runs across are joined. This is exact, and costs one more
parallel pass. With that pass included, one file reads at 118-229.

## JSON Lines

Jackson stays, since JSON's grammar is too large to be worth writing again.

| Option | One core | All cores |
|---|---|---|
| A parser for each line | 3.1-3.2 | 1.2-1.3 |
| One parser for each section, fed a line at a time | 5.7-5.9 | 107-118 |

The obvious way was slower on 32 cores than on one, probably because every new parser takes buffers from a shared pool.
Each line is checked as UTF-8 first, so that a too-long encoding of a character can't become that character.

## Decompressors that hide a cut

A test cuts a file of two frames at every byte, and flips a bit in every byte.

- The JDK's `GZIPInputStream`, given a file cut inside its second member's header, returns the first member and no
  error. Commons Compress reports it. It is slower (117-139 MB/s against 159-164), and was kept anyway.
- zstd-jni's stream was assumed to be safe, and the test showed that it isn't: a file cut one byte into its second frame
  read as whole. `ZstdFrames` calls the library's streaming function and checks that the last frame ended.

## Compressed files are the slow case

One compressed file can't be split. Moving decompression to a second thread gave:

| Format | One thread | Two threads |
|---|---|---|
| `.csv.gz` | 2.6-2.8 | 3.0 |
| `.txt.zst` | 15.1-15.5 | 18.7-18.9 |
| `.csv.zst` | 9.3-9.5 | 13.2-14.1 |
| `.jsonl.zst` | 4.0-4.2 | 5.3-5.5 |

Gzip is now bound by zlib; the `gzip` command managed 100 MB/s on the same kind of data. A faster inflater was not tried.

## Writing

Output reads the input again, since keeping whole rows would take unbounded memory. A file's size and time can miss a
change, so each section also compares a CRC32C and a row count with those of its first pass.

Sections are made on spare cores and written in order. Short codes can decode to values thousands of times longer, so
only 32 MiB of a section is made ahead. With a 256 MB heap, 5 million codes decoded to 5 GB.

## Whole commands showed what the warm loop hid

`TextSpeed` ran warm, in a heap that it had already touched. Profiles of real loads of one file (async-profiler, 10 million rows of
three columns, the whole table written) showed three other costs:

- **Fresh memory.** Every output chunk was a new array, and a compressed one was copied three times more. A writer's heap starts
  large, so each was a first touch of its pages: up to 16 s of system time for one JSON file. Chunks now come from a pool.
- **JSON was parsed twice,** the second time only to find the closing brace. The copy now looks for line ends alone, since the first
  pass has checked the rows and the checksum shows that they are the same. Two wrapper objects for each value went too.
- **Warm-up.** A loop of 8,192 rows is called too seldom to be compiled early. The loops now run in strides of 64.

They were timed together, in turns with commit 116536d, three times, on a quiet 32-core EPYC:

| File | Wall s before | After | Writer's core-s before | After |
|---|---|---|---|---|
| `.txt` | 0.84-1.05 | 0.67-0.68 | 13-18 | 8 |
| `.csv` | 1.07-1.11 | 0.87-0.97 | 15-17 | 11-13 |
| `.csv.gz` | 4.0-4.3 | 3.6-4.0 | 15-17 | 13-15 |
| `.jsonl` | 1.5-1.7 | 1.1-1.2 | 30-34 | 16-18 |
| `.jsonl.zst` | 7.9-10.0 | 3.5-3.7 | 17-21 | 11-13 |
| `.jsonl.gz` | 8.6-10.1 | 4.2-4.9 | 26-31 | 17-19 |
| 32 of `.jsonl.gz` | 1.8-2.0 | 1.4-1.5 | 40-43 | 30-32 |

What is left of a compressed file is decompressing it twice on one core, and for JSON one core's parsing. Parsing its blocks on
several cores was not built: it would help only `.jsonl.zst`, by about a second here.

## Files as people save them

192 variants of five small files (other line ends, delimiters, marks, quoting and titles) gave the clean file's codes, a refusal,
a null for an empty row, or another value by the rule that nothing is trimmed or normalised. Files put together by shell commands did worse. These were read
without a word, and are now refused:

| File | What was loaded |
|---|---|
| `.txt` with CR CR LF | Every value, with a CR at its end |
| `cat` of `.txt` files that have byte order marks | Each later file's first value, with the mark in front |
| `cat` of CSV files | The column's name, as a value |
| A tar archive named `.txt.gz`; xz, LZ4 or pzstd data named `.txt` | The first value with the header in front, and the trailer |

Windows-1252 was still taken as its bytes, because a value may be any bytes. [framing.md](framing.md) tells why that, and the choice about UTF-16
below, did not last.

## Choices where the formats are vague

- **Formulas in CSV.** Prefixing `'` is the usual defence, but then an export no longer loads back to the same codes, and
  `-5` is a common id. Values are quoted and left alone, and the manual says how to import them.
- **Empty lines** are null rows, even at the end of a file. Skipping them would shift a codes-only output against its input.
- **Column names** are not matched loosely. Accepting ` id` for `id` would load every value of a file written with
  `, ` between cells with a space in front. The message says that case and spaces count.
- **UTF-16** is refused by name, not converted. Its mark alone isn't proof, since an id may start with the bytes FF FE, so a
  zero byte must follow in the first kilobyte.

## Whole commands, before 0.5.0

Seconds for the whole command, on a virtual machine with 32 AMD EPYC cores that also holds the three nodes. A large input is 8.3
million UUIDs in 32 files, against 30 to 45 million strings, and only codes are written. Its figures are the range of three runs,
with the median core-seconds of all processes in brackets. A small input is 1,000 rows, and its figures are medians.

    bin/bench commands --scale 0.1 --formats parquet,txt,csv,jsonl,csv.gz,jsonl.zst

| Format | `load` | `encode` | `decode` | Small `load` | Small `encode` | Small `decode` |
|---|---|---|---|---|---|---|
| `.parquet` | 0.72-0.85 (11) | 0.58-0.64 (8) | 1.01-1.17 (19) | 0.31 | 0.27 | 0.36 |
| `.txt` | 0.73-0.79 (12) | 0.64-0.71 (9) | 0.96-1.05 (18) | 0.31 | 0.28 | 0.35 |
| `.csv` | 0.76-0.83 (13) | 0.66-0.74 (11) | 0.96-1.05 (18) | 0.32 | 0.27 | 0.36 |
| `.jsonl` | 0.99-1.04 (19) | 0.89-1.00 (18) | 1.22-1.27 (24) | 0.32 | 0.30 | 0.37 |
| `.csv.gz` | 0.86-0.93 (15) | 0.74-0.78 (12) | 1.14-1.26 (24) | 0.33 | 0.27 | 0.38 |
| `.jsonl.zst` | 1.19-1.23 (20) | 1.18-1.24 (20) | 1.42-1.75 (31) | 0.40 | 0.40 | 0.48 |

Of the 45 million strings, `export` takes 1.45-1.58 (27) and `verify` 0.98-1.00 (22).

These are three runs of `permacode load DICT FILE --column id --out DIR` on the same machine. The file has 10 million rows of a time,
a UUID that is in the dictionary already, and a campaign (in `.txt`, the UUID alone). The whole table is written.

| File | Seconds |
|---|---|
| `.parquet`, in DuckDB's row groups of 122,880 | 0.72-0.82 |
| `.parquet`, in one row group | 1.7-2.1 |
| `.txt` | 0.67-0.68 |
| `.csv` | 0.87-0.97 |
| `.csv.zst` | 2.2-2.5 |
| `.csv.gz` | 3.6-4.0 |
| `.jsonl` | 1.1-1.2 |
| `.jsonl.zst` | 3.5-3.7 |
| `.jsonl.gz` | 4.2-4.9 |
| `.jsonl.gz`, as 32 files | 1.4-1.5 |

## The exact conditions of each suspicion

| The file has | Settled by |
|---|---|
| A quoted cell of several lines (three in a lone column), over three quarters of which are whole rows, unless it is below a header that is quoted too; a lone column with a line that ends in CR alone | `--quote` |
| A backslash before the first quote inside a quoted cell | `--escape` |
| One column, no `--column`, and a first row that is not a usual name such as `user_id` or `…_code`; or a `--column` that could be a position | `--column`, `--no-header` |
| No header, and a usual name as its first value | `--column`, `--no-header` |
| One value a line, and the first is the only word above ids, or a `0` above no other number; not in a dictionary of UUIDs or integers | `--skip-rows`, `--no-header` |
| No header, and two thirds of its values hold a tab, comma, semicolon or `\|`, or are JSON objects | `--delimiter`, `--format` |
| No header, commas, and in every row as many unquoted semicolons, tabs or `\|` | `--delimiter` |
| A bare carriage return in its header, or more of them in its cells than it has rows | saving it with LF |
| One value a line, among tables | leaving it out |
| A comment or a rule of dashes in its first two rows | `--skip-rows` |
| A row of ClickHouse's types, such as `UInt64`, right below the header; not in a dictionary of UUIDs or integers | `--skip-rows` with `--no-header` |
| A last row of totals: its value is `Total`, or after an empty line it is the only word, `0`, `""` or the nil UUID. A word passes in a dictionary of UUIDs or integers, and so does a group called `Total` that has other rows. | removing it |
| The error of a failed ClickHouse query as a row | exporting it again |
| A value that starts with a byte order mark, is two UUIDs, or has a lone column's header stuck to it, as when files are joined | giving the files one by one |
| No last line break, at a multiple of 4,096 bytes, after a value that starts like others and is shorter than 499 in 500 of them, or after the only one that is no e-mail address | copying it again; adding the line break |
| A JSON row that lacks the field, and has one that differs only in case, spaces, `_` or `-`; or has a plain value as `user`, for `--column user.id` | one spelling |
| A JSON field that was never beside the chosen one, in 20 rows or more that all come before it or all after it | `--allow-absent` |

So are these values, except in a dictionary of UUIDs or integers. There the wrong reading is just [an invalid value](../docs/values.md).

| The value | Settled by |
|---|---|
| Is between quotes, unless the header is too, or the delimiter is a comma or a semicolon and no other value has a bare quote. Beside a bare `\N` and unquoted values, it must also need its quotes. | `--quote` |
| Has a backslash that could start an escape. In a table with commas, semicolons or quotes, `\t` and the other letters can't, unless the file has a bare `\N`. | `--escape` |
| Is last in a row that ends in CRLF, where other rows end in LF and nothing is quoted; not in a list with no escapes | writing the CR as `\r` |
| Is not UTF-8; is UTF-8 in spite of `--encoding` (also in JSON; if its characters take several bytes, so must all cells be); or has a control character other than a tab or a line break | `--encoding` |
| Repeats a lone column's header | giving the files one by one |
| Is a count such as `(7 rows)` | removing it |
