# A file's verdict depended on its size

Cases: large-file-escapes-quote-check, unquoted-comma-file-is-misread, last-cell-loses-its-return, cut-integer-becomes-a-user.

**Found by** independent testers (models), reading the code.

**Showed as** exit 0 with two ids under one code, or one false id. A CSV file with `"ann"` and `o"neil` was refused when small or gzipped, and loaded when large.
PostgreSQL's text with commas lost its escapes, though `\N` gave the writer away. A MySQL id that ends in CR lost it in the last column. One short id let a cut last id pass.

**Cause.** Each 8 MiB section kept its own findings, and looked only at the chosen cell of the rows so far.

**Fix.** Sections add up what they see (`FileEvidence`), and the last one to end judges the file. `StyleSigns` holds pairs of signs against each other, a bare `\N` in any cell and
mixed line breaks among them. A last value with no line break is cut if at most 1 in 500 others is as short. One in 100 was rejected: an hourly writer that never ends its last line could stop every fourth day.

**No fix** for a comma file with an escaped tab and no `\N`: its bytes are those of `CORP\tom` in an ordinary CSV file (`FramingTest.hasOneReading` has that one).

**Test.** `LostRowsTest.isRefused`, which reads each file in small sections, whole and gzipped; `isRead` has the good twins.

**Cost.** Some refusals come at the end of a file and not at their row, still before the commit. A few counters for each row.
