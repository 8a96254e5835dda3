# Compressed files were misjudged

Cases: snappy-bit-drops-a-chunk, hive-snappy-is-read-as-text, zero-padded-gzip-is-refused.

**Found by** independent testers (models), reading the code and public reports.

| Showed as | Cause | Fix |
|---|---|---|
| One bit dropped 5,041 rows of framed Snappy | No checksum covers a chunk's type, and the library skips reserved ones | `SnappyChunks` refuses them, except padding and S2's index |
| Hive's `.snappy` with `--format txt` was cut into lines as it is stored | Hadoop's blocks and zlib have no magic number | A file that starts as they may is tried with each, and refused with the ending to give |
| A gzip file padded with zeros was called corrupt | The library takes all that follows a member for another | `GzipMembers` passes over zeros that end the file, under `--as-is`. Taking them unasked at a multiple of 512 bytes was tried, and a second tester (a model) lost a zeroed member that way. |

**Test.** `CodecsTest`. **Cost:** one more copy of gzip's and Snappy's bytes.
