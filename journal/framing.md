# Files that can be read in two ways

## The problem

0.1.0 read every table as RFC 4180, and took what it found as bytes. Its tests held the parser to that grammar, and passed. But most tools
write something else, and much of it is also valid RFC 4180 with other values: PostgreSQL's `CORP\\ann`, a `"smart tv` in another column that
swallows rows up to the next quote, a first id taken for a header. Such a load exits with 0, and a second code is for ever.

To see how much, `verification/exports` has real tools export the same ids, and compares every row's code with the clean file's.

| Exports | 0.1.0 | First version of the checks | Now |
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
| **Try the rival on the whole file** | Kept |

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

| File | Before | First version | Now |
|---|---|---|---|
| `.parquet`, as in the standard hour | 72-76 | 69-81 | 68-74 |
| `.txt` | 26-27 | 42-49 | 33-36 |
| `.csv` | 53-54 | 72-84 | 64-77 |
| `.csv`, every id with accents | 47-50 | 178-227 | 77-83 |
| `.jsonl` | 148-163 | 169-191 | 168-211 |

Parquet has no work for each row. In text, one search of eight bytes at a time clears most values. The first version looked for five kinds of byte, sent every accented value
through the whole list, and checked UTF-8 with the JDK's decoder, which allocates.

## Windows

`zstd --long=31` from a pipe declares 2 GiB even for one row, so the declared window can't be what is refused. Memory is taken only as the window fills. A reader reserves the window up
front, up to the whole allowance, so that two never wait for each other halfway, and the file is refused only once more than the allowance is in use. `ZstdDecompressCtx` can't raise the
library's limit of 128 MiB, and the stream that can hides a cut, so `ZstdFrames` now follows the frames' headers beneath that stream.

Hadoop's blocks are framed here, on the libraries' LZ4 and Snappy, to keep Hadoop off the class path. The tests hold them to Hadoop's own streams. A `.deflate` output is one stream, made
by one core, because zlib's usual readers stop after the first of several without an error.
