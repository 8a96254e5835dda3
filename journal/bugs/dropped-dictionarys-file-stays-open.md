# A dropped dictionary's file stayed open

**Found by** the simulator, once its drills ran with several dictionaries.

**How it showed.** A node deleted a file and kept it open, so its room was not freed.

**Cause.** A load finished the file just after the drop had closed all others.

**Fix.** `PackFiles` closes one that comes after that.

**Test.** `aFileThatIsFinishedAfterItsDictionaryWasDroppedIsClosed` in storage's `HistoryTest`.
