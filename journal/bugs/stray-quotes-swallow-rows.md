# Rows were cut in the wrong places

Cases: stray-quotes-swallow-rows, skip-rows-drops-a-whole-file, doubled-returns-add-rows, joined-header-with-comma-passes, long-delimiter-corrupts-output, list-with-returns-is-one-user.

**Found by** independent testers (models), reading the code.

| Showed as | Cause | Fix |
|---|---|---|
| Two stray quotes made 1,501 rows one cell | The check left out lone columns, and gave up at one empty line or backslash | It counts lines with and without escapes, in files with CR too, and refuses if over three quarters are rows |
| `--skip-rows 1` passed over a whole file with CR line ends | Line ends were judged by a pattern on the first 1,024 bytes | They are judged from the first line break, wherever it is. Mixed ones in skipped lines are refused. |
| A list with CR line ends and one LF loaded as one value | Only a list with no LF at all was refused | So is one with more CRs inside values than values |
| CR CR LF gave a row of nulls after each row | It was read as two line breaks | It is one, if the first row ends so |
| A second header passed if a name had a comma | The row was split at every delimiter, and the header by its quotes | Both are split alike |
| `see:` and the delimiter `::` gave a code `:1` | The delimiter was added without a look at the last cell | Such a row is refused while it is read, so before the commit |

**Test.** `LostRowsTest`.

**Cost.** A lone column with a quoted value of three lines needs `--quote double`, unless its header is quoted. Asking at two lines stopped five sound exports of the matrix. A file with no line feed in its first 1,024 bytes is opened once more.
