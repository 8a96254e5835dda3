# A `bitmap` that stalled at its start replaced a later one

**Found by** an independent tester (a model).

**How it showed.** A day's count fell from 2,000 to 1,000.

**Cause.** Runs were ranked by when they reached `--out`, after their globs were expanded.

**Fix.** The launcher records the start, and notes and the log keep it. A run is refused if another started between its own start and its first look. A start that lies ahead is passed over, so a wrong clock can't shut a folder. Between machines this is only as exact as their clocks, and under Bash 4 the start is the JVM's.

**Test.** `PublishingTest.aBitmapThatStartedFirstLosesThoughItReachesTheFolderLast`.

**Cost.** A field in notes and in the log.
