# A restore with every code stranded the old bitmaps

- **Found by:** An independent tester (a model).
- **Showed as:** After a restore and an import of every later pair, days that the events had lost were refused for good, with the advice to delete them.
- **Cause:** Their stamps were of lost versions, and nothing could give them new ones.
- **Fix:** `--assume-same` copies them under today's stamp, unless a resumption since the fork has retired any code that their mark covers. The coded table records its dictionaries' resumptions, since `bitmap` has no cluster to ask.
- **Test:** `TableHistoryTest.afterARestoreOldBitmapsGoOnUnlessCodesAreRetired`, and the model.
- **Cost:** It goes by the mark and doesn't read the files, so after `resume --after` it also refuses days that happen to have no retired code.
