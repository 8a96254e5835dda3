# The DuckDB plan that the benchmark runs

**Problem.** A ratio against DuckDB means something only if DuckDB's plan is the best we can find.

**Options.** One standard hour at full scale on 32 cores, from a copy of the same 300-million dictionary each time. The
machine had other work on it, so core-seconds are steadier than wall time.

| Plan | Wall, s | Core-seconds |
|---|---|---|
| All rows on the build side, the dictionary streamed past, then distinct and join back for the misses only | 4.66, 4.39, 4.69 | 99, 96, 91 |
| **The same, with output neither compressed nor dictionary-encoded** | 4.40, 3.87, 3.68 | 95, 93, 87 |
| The first, with no external file cache and with background allocator threads | 3.93, 5.75, 4.22 | 96, 106, 92 |
| The first, with no join filter pushdown | 4.37, 5.14, 3.77 | 95, 92, 93 |
| Distinct first, join, then join every row back (one run) | 5.87 | 134 |
| The first, on a dictionary forced to FSST: 12.2 GB (one run) | 6.36 | 162 |
| The first, on an uncompressed dictionary: 14.7 GB (one run) | 5.14 | 97 |

The first four ran in turns. DuckDB's own choice of compression takes 6.4 GB, 21 bytes a string. It also builds fastest:
11.7 s and 18.1 s in two runs, against 21.0 s uncompressed and 26.8 s with FSST.

**Choice.** The second row, which used the fewest core-seconds in two of three turns and the least wall time in two. Rows are
named by `file_index` and `file_row_number`, so DuckDB reads no row id column.

**Wrong guess.** The first five runs went 6.6, 5.4, 4.4, 4.5 and 4.5 s, each with another setting, which looked like
progress. Then the untouched plan ran again, in 3.9 s and 95 core-seconds against its first 147. Early runs on this virtual
machine were slow whatever the plan, perhaps because memory costs more the first time it is touched. So the benchmark
alternates the two systems, and a first run is not to be trusted alone.

**A second wrong guess.** DuckDB's `UUID` type was passed over at first, because it would not compare strings exactly and can't hold the mixed hour.
A check in the query that each id is canonical text makes it exact, and it is DuckDB's best plan for the standard hour: 4.8 and 4.9 s, and 114 and 119
core-seconds, on an EPYC of family 26. The benchmark now runs every plan that fits the workload, and compares with the better median.
