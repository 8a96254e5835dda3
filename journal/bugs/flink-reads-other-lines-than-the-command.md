# The Flink example read other ids from a file than the command does

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** It dropped a byte order mark from every line, cut an id in two at a carriage return, and gave an empty line the code of the empty string.
- **Cause:** `BufferedReader.readLine`, and no count of lines.
- **Fix:** Lines end in LF or CRLF, only the file's own mark is dropped, and an empty line is a null. A later mark, or a lone carriage return, has two readings and fails the job.
- **Test:** `EncodeIdsTest`: `aLineThatCanBeReadInTwoWaysIsRefused`, `anEmptyLineIsANull`.
