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
| A rule gives each lookup in Spark SQL a node of its own | It works in `GROUP BY`, `WHERE`, joins and windows | Generators (d99ae6a9). They had to be whole items of a `SELECT`, and Spark moves their arguments into an aggregate, where the lookup failed with a message about another session |

`Union` looked at every part for every key, which is quadratic for 200,000 small cells. Parts now queue by their next key.

## The first profile

20.8 million rows from pyarrow, on 8 busy cores, one run each.

- In 1,000 groups, about half of the samples held each row against its page's bounds. A dictionary page's entries are now checked once.
- In 200,000 groups, naming, ranking and checking the spellings of the groups ran on one core or under one lock. Those are now parallel.

Neither change's own gain was timed.

## Counting without listing

Thirty days of 4 million rows in 1,000 groups are 277 MB of tables. That is over 100 million members, in an estimated 13 million containers.
The roofline, by estimate: two reads with checksums and one pass of Snappy, 0.3 core-s; a nanosecond for each member, and 5 for each container's missed branch, 0.17.
On 32 cores that is 0.015 s. The count took 0.66 s, and allocated 2.2 GB. A fifth of its samples listed unions that were only to be counted.

Core-seconds of a warm process on 4 busy cores, in three turns. Every version printed the same. *Users* is that question.
*Retention* is two days of 21 million rows in 200,000 groups, where most containers have one member, and *bitmap* is one of those days.

| After | Users | Retention | Bitmap |
|---|---|---|---|
| d99ae6a9 | 2.8, 2.8, 3.2 | 5.5, 7.1, 8.1 | 10.3, 11.5, 11.9 |
| Blocks of 32 keys, which each thread keeps; neighbouring lists copied and checked together | 1.7, 1.8, 2.0 | | |
| Names in a flat table, and stems only on demand; no hash keys that share their low byte | | | 6.6, 7.1, 7.8 |
| A thousand names looked up at once, so that their cache misses overlap | | 2.1, 2.2, 2.6 | 5.4, 6.1, 7.2 |
| Formulas counted in the blocks, with a bit for each used word | | 4.0, 4.2, 4.9 | |
| A list of used words in place of those bits (kept) | 1.2, 1.6, 1.6 | 2.9, 3.1, 3.7 | |

**A wrong guess:** counting in blocks was expected to win everywhere. For two sparse cells it loses to sifting one list through the other, which touches one block and not two.
It stayed because a question over weeks has many cells in each set. The row with bits was never committed; the sieve is in d99ae6a9.

### Against the targets

These are the seconds of 8f15c942 on dense cells, with a warm worker, and then for `count(distinct)` on the UUIDs. Each is the median of three in turns on an idle 32-core EPYC, with our worst in brackets.

| Days, rows a day, campaigns | A day's `bitmap`; DuckDB | Users; DuckDB | Retention; DuckDB | Users in Spark SQL; on strings |
|---|---|---|---|---|
| 4, 41,500, 1,000 | 0.20 (0.21); 0.13 | 0.17 (0.18); 0.19 | 0.15 (0.18); 0.21 | 0.30 (0.88); 0.64 |
| 30, 4 million, 1,000 | 0.18 (0.20); 0.28 | 0.24 (0.25); 2.86 | 0.27 (0.29); 3.43 | 1.02 (1.19); 12.7 |
| 30, 17 million, 1,000 | 0.30 (0.31); 0.56 | 0.42 (0.43); 10.5 | 0.49 (0.49); 16.1 | |
| 1, 83 million, 1,000 | 0.53 (0.69); 1.62 | 0.16 (0.19); 1.63 | | |
| 2, 83 million, 200,000 | 1.20 (1.28); 2.31 | 0.59 (0.64); 4.92 | 0.70 (0.74); 5.90 | |

    bin/bench counts --nodes 1 --dictionary 10000000 --days 30 --scale 0.05 --campaigns 1000 --in-spark

Below, "Before" is one earlier run on another machine of that kind, and not in turns. DuckDB's own times differed by up to a third between the two.

| Work | Before, s | After, s | Times its rival | Target |
|---|---|---|---|---|
| `bitmap`, 1,000 groups | 0.47 | 0.53 | 3.1 | 2 |
| `bitmap`, 200,000 groups | 1.40 | 1.20 | **1.9** | 2 |
| Users, 30 days of 4 million | 0.66 | 0.24 | **12** | 20 |
| Retention between their halves | 0.74 | 0.27 | **12.5** | 20 |
| Users in Spark SQL | | 1.02 | 12.5 | 10 |

Both questions take about a thirtieth of DuckDB's core-seconds. They miss on wall time because a count of almost nothing takes 0.15 to 0.17 s, which is all that 20 times allows at this size.
With 30 days of 17 million rows both pass (fa284aab, three runs of `--scale 0.2 --runs 1`). Users took 0.431, 0.415 and 0.422 s against 20.1, 10.4 and 10.5, which is **25 times** by the medians.
Retention took 0.488, 0.472 and 0.489 against 19.2, 16.1 and 15.9, or **33 times**.

### `bitmap` in 200,000 groups

Of 14 core-s on 4 cores, 3.2 find names, 1.6 deal rows and 1.6 are Zstandard's. The first two are mostly misses of the processor's cache, by the look of their loops.

**A wrong guess:** that 32 threads wait long at the one lock for new names. A table in 64 stripes (a8c9860e) gained a twentieth of the time for a sixth more core-seconds, and on 4 cores its lookups were slower, so it was removed.
These are in turns on a quiet 32-core EPYC, for 83 million rows from pyarrow, each from five warm commands. The counts were equal.

| | Seconds, median | Core-seconds, mean |
|---|---|---|
| One lock (kept) | 1.07, 1.11, 1.05 | 20.5, 20.9, 19.7 |
| Stripes | 1.04, 1.07, 0.94 | 24.3, 25.4, 22.6 |

With stripes, `bin/bench counts --days 2 --campaigns 200000` gave 1.09 s (1.12) against DuckDB's 2.42 (5.16), or 2.2 times. The kept code was not run against DuckDB again: its figure stays 1.9, and these ratios put it at 2.0 to 2.2.

Pages with no checksum, as pyarrow writes them, spent 2.5 more core-s on their bounds, since names like `campaign-7` share their first eight bytes. Comparing what follows the shared start made that about 1 (one profile each).

## Our Roaring against the library's

`AgainstTheLibrary`, among the tests of `pipeline/formats`, runs 30 days of random codes on one core, from and to bytes. RoaringBitmap 1.6.30 gets 32-bit sets and the best of its ways to merge, and unlike ours checks nothing that it reads.
Nanoseconds for a member, ours and then the library's, as medians of seven turns. The first figures include compiling.

| Codes a day | Of | Make | Count a union | Retention |
|---|---|---|---|---|
| 50 | 50 million | 260, 386 | 38, 124 | 38, 79 |
| 5,000 | 50 million | 13, 23 | 9.6, 29 | 16, 38 |
| 200,000 | 50 million | 11, 21 | **1.7, 1.4** | 2.0, 8.9 |
| 50 | 2 billion | 21, 35 | 41, 112 | **83, 87** |
| 5,000 | 2 billion | 18, 36 | 29, 87 | 44, 86 |
| 200,000 | 2 billion | 14, 217 | 9.0, 33 | 13, 35 |

Ours is mostly two to three times as quick at each, so it stays. It loses once and draws once.

## Spark's aggregate

Each cell was read, written and read again on its way through the shuffle, and merged into a growing union. Cells now wait as bytes, are read from buffers, and merge in pairs.
On the 30 days that took 12.1, 13.6 and 14.0 core-s, against 19.6, 25.8 and 27.3 (4 busy cores, one version after the other). Of what is left, a quarter merges and a quarter writes the shuffle.

## Python

Its share of the Java client's rate, on one stream with TLS, from `bin/bench gateway --tls`: medians of three turns.

| Rows | Cores | Load | Encode | Decode |
|---|---|---|---|---|
| 83,000 | 32, idle | 97% | 103% | 45% |
| 16.6 million | 4, busy | 61% | 55% | 107% |

On a large input and 32 cores one stream misses the target of 60%, as its floor does. The package now [uses four](gateway.md#one-call-on-several-connections).
Fixed-width cells, and gRPC's options for larger frames and reads, gained nothing above the noise. Batches of 4 MiB saved Python's thread a fifth or more in two noisy runs, with no sure gain in wall time, and were not kept.

## The other parts, small and large

Seconds on 4 cores of a busy machine, which one node shared: the median (and the worst) of three, one part after the other. There were four days, 1,000 skewed campaigns and 2 million UUIDs.
The first five rows' counts were equal to DuckDB's on the strings, and Spark's lookups to the stored cells. Only the commands include a start.

| | 40,000 rows | 20 million |
|---|---|---|
| Users by campaign in DuckDB, on the strings | 0.02 (0.03) | 1.42 (1.80) |
| On the codes, with labels | 0.02 (0.03) | 0.62 (0.67) |
| In ClickHouse, from tables | 0.01 (0.08) | 0.23 (0.32) |
| `bitmap` rolls the days up | 0.16 (0.23) | 0.28 (0.31) |
| `decode` of those who came back: 392, and 1.2 million | 0.14 (0.14) | 0.28 (0.35) |
| `permacode_encode` of every row in Spark | 0.44 (0.47) | 5.8 (6.2) |
| `permacode_decode` | 0.51 (0.52) | 8.3 (8.5) |

Trino was timed only on rows that it generated, making the days' bitmaps and then merging them. That took 0.20 s (0.23) for 40,000 rows and 2.5 (3.5) for 10 million, against 0.13 and 1.6 for its own
`count(DISTINCT)` of the codes, with equal totals. So bitmaps pay there only once they are stored. `DictionaryTablesTest` has it read real tables through its Hive connector, and answer the same random questions as the other engines.

## Sparse cells

The figures above came from a dictionary of 10 million and a thousand groups. A real table is cut by several columns, so most of its cells have a few members, and each cost several times as much as its members did.

| Choice | Why | What lost |
|---|---|---|
| Small cells are merged as plain lists | A container for each member was most of the work | One path for every cell |
| A table has row groups of 512 KB, with each name once in each | A filter judges a name once, and other engines can skip by the statistics | |
| `count` skips row groups by their dictionary pages, and not by their statistics | The guards against other spellings need every name, and those pages have each once | The quickest answer for one group |
| `--span` and `--pairs` are options of `count` | A curve or an overlap then reads the tables once | A command for each day or pair |

These are core-seconds of one cold command each, on 3 busy cores and [the page's month](../docs/counts.md#speed). The answers were equal.

| Question | f77c00bd | 20be391b | Target on 4 cores, s | Measured on 3 busy ones, warm, s |
|---|---|---|---|---|
| Top ten | 15.2 | 6.0 | 0.5 | **0.70** |
| By campaign | 43.4 | 16.1 | 2.5 | 2.3 |
| By campaign, country and day | 47.9 | 12.1 | 2.5 | **2.8** |
| One campaign and country | 15.1 | 2.9 | 0.2 | **0.37** |
| Overlaps | No such option | 4.3 | 0.5 | 0.49 |

Three targets are missed, and no idle 4 cores were tried. An earlier run, when the machine was much busier, took about half as long again and missed all five. A quarter of a warm process's samples are in `PairNumbers.slotOf`, which finds a cell's group. Three of the questions take 1.7 to 2.8 times as long once the codes are spread, and that was not profiled.

### Following the profiles

Each question was profiled in a warm process on 3 cores of a busy machine. The changes were timed together, but each mends another question's largest cost, so a row is nearly one change's own gain. The answers were equal.

| Question | Largest cost | Change | Core-seconds before | After |
|---|---|---|---|---|
| By three columns | 46% numbered the groups, in one hash table with one lock | A small table for each 16 first numbers, which sorted rows keep in the cache. Lines are also made on all cores | 4.9, 5.6 | 3.3, 3.8 |
| One group | 56% read every row's names | Row groups are ruled out by their dictionary pages | 0.39 to 0.49 | 0.30 to 0.35 |
| Overlaps | 36% judged names, each against ten values in every kind | The values' meanings are worked out once, and row groups are skipped | 0.58 to 0.68 | 0.32 to 0.36 |
| Top ten, spread | 34% merged bitmaps through blocks of 2 million codes that held one or two | Sparse cells of any size are sorted together, in lots that grow with their range | 2.0 to 2.1 | 1.2 to 1.3 |
| Overlaps, spread | 50% intersected through the same blocks | Walk the keys, and look only into containers that both have | 2.0 to 2.6 | 0.56 to 0.64 |
| Top ten | None: 14% Zstandard, 13% reading cells, 8% dealing them | None | 0.9 to 1.2 | 1.1 to 1.3 |

**A wrong guess:** that skipping row groups would be most of the answer for one group. It gained a quarter. Of what is left, 41% reads and judges dictionary pages and 17% checks whole files against their checksums. Both are guards, and ClickHouse, which takes 0.03 s, has neither.

**The floor,** by estimate: a week is 2.3 million cells in 190 MB, or 59 MB compressed, and the month 10 million in 790 MB. At 1.3 GB/s for Zstandard, 10 ns for a cell and 3 for a member, a week takes 0.2 core-s and the month 0.9. The command's start and its folders add about 0.1 s, as the smallest question shows.

| Question, in seconds on 4 cores | Floor | Idle machine | Spread | Beside another benchmark | Target | Times the best other engine |
|---|---|---|---|---|---|---|
| Top ten | 0.15 | 0.32 | 0.43 | 0.44 | 0.5 | 3.3 |
| By campaign | 0.33 | 0.98 | 1.42 | 1.18 | 2.5 | 5.9 |
| By three columns | 0.2 | 1.12 | 1.07 | 1.51 | 2.5 | **1.6** |
| One group | 0.12 | 0.15 | 0.16 | 0.17 | 0.2 | **0.2** |
| Overlaps | 0.12 | 0.18 | 0.27 | 0.20 | 0.5 | 2.1 |

All five targets are met. The last column is from the turns that [the page](../docs/counts.md#speed) has. The third question was meant to be twice as quick as DuckDB, whose 5.0 s on a busy machine is 2.4 here. A third of ours still numbers groups, and a tenth prints them.

## Next

- A count reads its manifests on one core, and starts fresh threads for each of its steps.
