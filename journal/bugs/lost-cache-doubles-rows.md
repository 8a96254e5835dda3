# lost-cache-doubles-rows

Found by an independent tester (a model), reading the code.

**How it showed.** After a lost executor, `loaded.frame` dropped some events and doubled others, if the loaded column had one value and a shuffle
dealt the rows anew.

**Cause.** A partition that was read again was compared by the loaded column alone. A task that stopped early, as under a limit, compared nothing.

**Fix.** `Tally` also sums a hash of each whole row, before and after the commit. A task that stops early hashes the rest of its cached partition when
it ends.

**Test.** `FaultChecks.cachedRowsAreLostAndComeBackWithTheSameIdsInOtherRows`.

**Cost.** A hash of each cached row (not measured). A frame with a column that differs at each read now fails if it loses cached rows after the
commit.
