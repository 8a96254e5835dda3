# A load of large Parquet pages now and then ran out of memory

**Found by** `MemoryTest.largeParquetPages`, on three busy cores.

**Showed as** "Out of memory" in 3 of 10 loads at once with `--memory 64m`. The third release had none of 10, and the fix none of 40.

**Cause.** A reader gave back its turn at the heap while it still held its pages. If its thread then lost the core, the next reader's two arrays came on top: the heap dumps had both pairs.

**Fix.** A reader lets go of its pages before its turn.

**Test.** `ReadingTest.aClosedReaderHoldsNoPage`. **Cost:** none.
