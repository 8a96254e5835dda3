# A decoded bitmap's first value lost its byte order mark

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** A `.txt` whose first value starts with U+FEFF read back as another id.
- **Cause:** Readers drop one mark at a file's start. `SectionWriter` doubled it, and `TextExport` did not.
- **Fix:** Both call `ByteOrderMark.protect`. Every other text output starts with a header or a brace.
- **Test:** `WritingTest.exportKeepsAByteOrderMarkThatIsPartOfTheFirstValue`.
