# A revision deleted another command's files

**Found by** an independent tester (a model).

**How it showed.** `decode --revision 2` with a load's `--out` deleted its files.

**Cause.** Jobs were compared only if one was `bitmap` or `export`.

**Fix.** Another command's or dictionary's files take `--overwrite`.

**Test.** `PublishingTest.anotherCommandsFilesTakeOverwrite`.

**Cost.** None.
