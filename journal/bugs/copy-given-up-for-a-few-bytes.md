# A full node gave up a copy to free a few bytes

- **Found by:** The simulator (`DeletesOnlyTheNeedless`), in seed 1531 at 91410eaf.
- **Showed as:** A node whose disk was full for a second deleted a file of 30 strings that two of its shards needed, since a third shard had left it. Two other holders had read their copies back, so nothing was lost.
- **Cause:** When [1% of a file](adding-a-few-nodes-frees-nothing.md) became enough, the floor of 256 KiB went with the old rule. The free space was also measured only before the others were asked, which may take minutes.
- **Fix:** A sound file is dropped, or its shards are moved away, only if over 256 KiB of it is unused. The free space is measured again before the file goes. With that alone, that seed passes at that commit.
- **Test:** `OnlyCopyTest.noCopyIsGivenUpForAFewKilobytes` and `norOnceRoomHasBeenMadeWhileOthersWereAsked`.
- **Cost:** A node with no room to rewrite a file keeps up to 256 KiB of waste in it.

**The check changed too.** Seed 700911 at c492aebc then failed it on a file of 790 KB: a full node dropped that after both other holders had read it back, just as R8 allows. The check now allows a deletion
only if the file had over 256 KiB and no room to be rewritten, and the durable images of a majority of the shard's holders read its strings without that node. With a node that drops files though it has room, it fails
at seed 6. With the first condition waived and a node that asks nobody, it fails at seed 60.
