# Files that can be read in two ways

## The problem

0.1.0 read every table as RFC 4180, and took what it found as bytes. Its tests held the parser to that grammar, and passed. But most tools
write something else, and much of it is also valid RFC 4180 with other values: PostgreSQL's `CORP\\ann`, a `"smart tv` in another column that
swallows rows up to the next quote, a first id taken for a header. Such a load exits with 0, and a second code is for ever.

To see how much, `verification/exports` has real tools export the same ids, and compares every row's code with the clean file's.

| Exports | 0.1.0 | First version of the checks | With samples and rivals (f10d56e) |
|---|---|---|---|
| Right at the first try | 256 | 319 | 392 |
| Refused, and right with the options | 0 | 203 | 251 |
| Refused, and no option can read it: cut, joined, or not text | 21 | 73 | 94 |
| Refused, although the file is whole | 165 | 1 | 0 |
| Refused with other advice than was expected | 0 | 11 | 0 |
| **Wrong, with exit 0** | **170** | 5 | **0** |
| In all | 612 | 612 | 737 |

The last column has one more table, and also tries each export with all but one of its true options. The checks on values count too. The tables were made to
be hard, so these are not the odds of a user's file.

## Quotes and backslashes

There are five styles: quotes or none, with backslashes nowhere, everywhere or only between quotes.

| Option | Why not |
|---|---|
| Detect the style, as DuckDB's sniffer does | A guess that is wrong once is wrong for ever, and a later file of the same feed may be guessed otherwise |
| Refuse any backslash, and any quote in TSV | `CORP\ann` is a real id, and pandas quotes TSV |
| Judge each cell alone | `CORP\tom` is valid in both styles, although `CORP\ann` on the next line rules one out |
| **Try the rival on the whole file** | Built, and [later replaced](#row-by-row-with-no-samples) |

None of the first three was built. A row that a rival might read otherwise sets a bit. The first time, `Rivals` parses the file in both styles in step,
the rival strictly: only escapes that its writers write. The file is doubted if the rival reaches the end and differs somewhere. Evidence only ever
acquits, and never chooses a style. Ordinary files set no bit, and most rivals fail within a few rows.

One `--escape backslash` can't serve every writer. Spark leaves `CORP\tom` as it is outside quotes, where MySQL and Python double the backslash, and PostgreSQL
leaves `"q"` as it is, where MySQL's `ENCLOSED BY` means `q`. Hence `--escape spark` and `--quote`. With `--escape backslash` alone the remaining rivals are still tried.

A wrong guess: that a file with commas always has CSV's quotes. PostgreSQL and MySQL write commas with none. The matrix showed it only once it left out one true
option at a time: with `--escape backslash` but no `--quote none`, four exports lost rows. Any quoted line break now brings in the rivals without quotes. The same run
found `""` in a quoted `.txt` file taken for an id.

## The other checks

They are heuristics, so each is a doubt that `--exact` lifts, and each has a test of real columns that must pass.

- **A lone column's header.** Requiring `--column` would be exact, but breaks most working commands. A usual name, or a word above values with digits, passes.
- **A cut row.** "No final line break" would refuse hand-made files. "Shorter than every earlier value" refused a name at the end of a column of UUIDs, which a run
  of saved-by-hand variants found, so the value must also be spelt like the others. An integer that is cut among shorter ones still passes.
- **Whole rows.** The first version wanted the delimiter in the first line, and let `mysql --table` through five times, whose first line is `+---+`.
- **A JSON field's case** is doubted only in a row that lacks the field. `_id` is not a spelling of `id`.
- **Parquet's JSON type** has one right reading, but taking it by default would give new codes to everything that 0.1.0 had loaded with quotes. So it takes an option.
- **Joined Parquet files.** Refusing any gap before the footer would refuse Bloom filters of unknown length and custom indexes. The gap instead bounds a search for the seam
  `PAR1PAR1`, since the last file can start no later than the gap is long.
- **A page's encoding** is held against its chunk's statistics, or else its list. The oldest parquet-java wrote empty lists, and the first version refused them. Of the 179 columns
  of apache/parquet-testing that 0.1.0 reads, only two of one such file changed.

223 variants of five small files, as people save them, left these with other codes and no refusal: an added empty row is a null row; a line of spaces was an id, and is now
doubted; and one id in decomposed Unicode, among 26, got a second code, because the check of respellings needs several.

## Cost

Nanoseconds of one thread's processor time to read a row, with no load behind it: 2.6 million rows, the best of eight passes, in three JVMs in turns with the commit before.
The machine was overloaded, so only the differences mean much.

| File | Before | First version | With samples and rivals |
|---|---|---|---|
| `.parquet`, as in the standard hour | 72-76 | 69-81 | 68-74 |
| `.txt` | 26-27 | 42-49 | 33-36 |
| `.csv` | 53-54 | 72-84 | 64-77 |
| `.csv`, every id with accents | 47-50 | 178-227 | 77-83 |
| `.jsonl` | 148-163 | 169-191 | 168-211 |

Parquet has no work for each row. In text, one search of eight bytes at a time clears most values. The first version looked for five kinds of byte, sent every accented value
through the whole list, and checked UTF-8 with the JDK's decoder, which allocates.

## Row by row, with no samples

The design above, last seen whole in f10d56e, failed both ways on ordinary hours. It passed a README beside Parquet parts as two users, dropped `ann` as
the header of `bob7`, and read a part whose JSON field was renamed as nulls. It refused a keyword equal to `keyword`, a part that Hive had lower-cased, and
Parquet.Net's files. And its verdicts were a matter of company: `CORP\tom` passed in an hour that also had `CORP\ann`, and stopped one that didn't.

| Option | Result |
|---|---|
| Keep rivals and samples, and add a check for each case | Not built. `Checks` was 372 lines already, and each new guess has its own two failures. |
| Keep only what is certain: ragged rows, bad bytes | Not built. It is nearly 0.1.0, with its 170 wrong exports. |
| Refuse any backslash, and any quoted line break | Not built. Free text with line breaks is in a great many sound CSV files. |
| **Ask whether this one row has a second reading** | Kept, in 689289f |

| 737 exports | Samples and rivals | Row by row |
|---|---|---|
| Right at the first try | 392 | 373 |
| Refused, and right with the options that the matrix had | 251 | 212 |
| Refused, and needs an option that it lacked | 0 | 58 |
| Refused, and no option can read it | 94 | 94 |
| **Wrong, with exit 0** | **0** | **0** |

Of the 58, 51 have ids with backslashes, such as `\\host\tom`, and need `--escape none`, which the rest of the file used to prove. That is the price: one option, asked
for in the first hour and not in some later one. Six are `.txt` files whose header is now named with `--column`, and one is Spark's TSV. To keep the price low,
`\t` and the other letters count only where a writer may have no quotes. An id with an escaped tab, in a comma file with no other escape, is therefore misread.

**The kind replaces most checks on values.** In a dictionary of UUIDs or integers, a value read with its quotes, escapes or in the wrong encoding is invalid, and the
rule counts it. So `CellCheck` stands aside there, and one junk byte no longer stops an hour. What decides which rows exist (`TableCheck`) applies everywhere.

Wrong guesses:

- That a `\"` in another column matters only if the row spans lines. The property test of styles found `"bn\""<tab>"<tab>bt"` within 600 seeds. Any `\"` is too
  much, as JSON in a cell has it. Only the cell's first inner quote counts: Spark can't have written a bare one before it.
- That every heuristic could go. A cut last row, a psql footer and two joined UUIDs would each be a silent wrong count, so they stay, on whole sections and not on
  samples. Two did go: a word above ids of one width, and an address that lacks its `@`. The lines saved were 136, where hundreds were hoped for.
- That "shorter than all the others" shows a cut. It refused `guest` after UUIDs, and `0042` after `user-7`. The value must also start as another does.

Smaller choices:

| Question | Choice, and why |
|---|---|
| A JSON part without the field | Refused, unless `--allow-absent`. "Unless another part has it" can't tell a rename from nulls, and opened every other writer's files: 50,000 files are now refused in 2.7 s, and load in 9.5. |
| A lone column's header | Only a usual name is taken unasked. Always requiring `--column` would break `decode` of our own outputs. |
| `--skip-rows` and outputs | Outputs drop the lines, so other readers need no option. The same options on an output would then drop rows, so files in a manifest are exempt. |
| A lone null code in CSV | `""`. pandas, pyarrow and DuckDB read a null; Polars keeps the row, as text. A row that was an empty line stays one, or the shift would only change sides. |
| Data still arriving | Refused by name, staging folders only if they hold a file: Impala leaves empty ones for good. `_temporary` is refused even when empty, until `_SUCCESS` is beside it. |
| A file of no bytes | Passed over if it has no ending, as Hive's have none. An empty `.parquet` is what a crash leaves. |
| Parquet's list of encodings | Ignored. Only the counts of pages are reliable. |

253 variants of five small files, as people save them, gave other codes with no refusal in one way only: a curly apostrophe in an id, which makes it
another id. Two ordinary forms were refused and now load: a line of spaces in a table, and the short last id above.

Nanoseconds a row, measured as under Cost, on an overloaded machine:

| File | Samples and rivals | Row by row |
|---|---|---|
| `.parquet` | 66-71 | 66-78 |
| `.txt` | 31-35 | 35-36 |
| `.csv` | 78-83 | 70-95 |
| `.csv`, every cell quoted | 80-98 | 87-107 |
| `.csv`, every id with accents | 88-92 | 98-106 |
| `.jsonl` | 184-211 | 182-196 |

## Windows

`zstd --long=31` from a pipe declares 2 GiB even for one row, so the declared window can't be what is refused. Memory is taken only as the window fills. A reader reserves the window up
front, up to the whole allowance, so that two never wait for each other halfway, and the file is refused only once more than the allowance is in use. `ZstdDecompressCtx` can't raise the
library's limit of 128 MiB, and the stream that can hides a cut, so `ZstdFrames` now follows the frames' headers beneath that stream.

Hadoop's blocks are framed here, on the libraries' LZ4 and Snappy, to keep Hadoop off the class path. The tests hold them to Hadoop's own streams. A `.deflate` output is one stream, made
by one core, because zlib's usual readers stop after the first of several without an error.

### Three checks that came back

An independent trial went through what the new checks had stopped noticing. Each of these is one id too many, with exit 0, in a dictionary with no kind.

| File | Decision |
|---|---|
| An unusual header above ids in `.txt`, such as pandas' `0` | Refused if it is the only one of its class, word or number, above 20 values, or 2 long ones. The old test, by width, missed a header above integers. With a share p of junk words in n rows, an hour stops with a chance of p(1-p)^n, under 1/(en), and `--no-header` ends that for good. It looks at the first section, of 8 MiB. |
| A last e-mail address that is cut but is not the shortest | Refused if there is no last line break, and every other value has a domain. `.com` cut to `.co` still passes. |
| A header `id` glued to a row | Refused after values of one width, of 8 bytes or more. `david` after `ann` and `bob` is why, and `1234id` may be base 36. |
| An escaped tab in a comma file with no quotes | Left. Its bytes are those of `CORP\tom` in an ordinary CSV file. |
| A damaged encoding in a Parquet page header, with no counts of pages | Left. Such a file usually has no checksums either, so this is one of a page's many unguarded bytes. |
| A lone null value in CSV, as an empty line | Left. `""` would read back as the empty string, which is a value, and a reader that skips the line changes no distinct count. |
