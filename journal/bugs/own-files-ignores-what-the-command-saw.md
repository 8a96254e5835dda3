# `--own-files` ignored what the command had seen

**Found by:** an independent tester (a model).

**How it showed:** With no witness and a restored disk, the command's other loads were refused, but one with `--own-files` gave a confirmed code again.

**Cause:** The command begins no load of its own there, so only the workers' memories counted.

**Fix:** It asks for the newest version before the workers read, and again after they commit.

**Test:** `HistoryTest.aLoadOfOwnFilesNotesAndHeedsWhatTheCommandHasSeen`.

**Cost:** Two requests for each column.
