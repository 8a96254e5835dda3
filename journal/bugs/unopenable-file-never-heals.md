# One file that could not be opened took a dictionary off the node

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** After a bit flipped in an inode, all of the node's replicas stayed behind for good.
- **Cause:** Only a file that opened and was damaged was passed over.
- **Fix:** One that can't be opened is passed over too, and tried again. On a running node it counts as damaged if it fails to open twice
  while the folder can be listed. A node starts without its `checks`. It still does not without `identity` or `witness`, which may be intact
  and must not be guessed.
- **Test:** `BadFileTest`.
- **Cost:** None.
