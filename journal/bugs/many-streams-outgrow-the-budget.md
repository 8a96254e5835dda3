# A load outgrew its memory with many streams, or many pieces

**Found by:** an independent tester (a model), reading the code.

**How it showed:** `many-streams-outgrow-the-budget`: 96 open streams ran a heap of 256 MB out. `writer-keeps-every-piece`: so did 200 MB into 32,768 shards at
`--memory 64m`.

**Cause:** Every open stream kept a builder, and every shard of every wave a record, and no budget counted either.

**Fix:** One stream for each core keeps a builder, and the others take turns, cutting a chunk for each batch. Past a sixteenth of the memory, a wave's pieces go
to the spool whole (`Shelf`).

**Test:** `WatchedClientTest.manyStreamsAndWavesKeepFewLanesAndPiecesInMemory`.

**Cost:** Streams beyond the cores make smaller chunks. Shelved strings are spooled twice.
