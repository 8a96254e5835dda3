# Names reached the terminal raw

**Found by:** an independent tester (a model), reading the code.

**How it showed:** A file's name, a load's id or a rack could clear the screen, or add a line that looked like the command's own.

**Cause:** Messages and tables were printed as they were.

**Fix:** Errors, results and tables go through `Terminal`, which shows control characters as ? and indents an error's further lines.

**Test:** `PlainMessagesTest.aNameNeitherSteersTheTerminalNorStartsALine`.

**Cost:** None.
