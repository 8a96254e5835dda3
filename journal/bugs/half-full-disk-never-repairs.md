# A full disk never got the room that its own files wasted (also add-nodes-frees-nothing)

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** A repair filled a half-full disk again and again beside the ruined file. Full nodes freed nothing when added nodes took
  half of their shards.
- **Cause:** A file went only after its replacement was written, and was rewritten only if over half of it was unused and twice the rest was
  free.
- **Fix:** A disk with less free than the dictionary takes rewrites files that are a quarter unused. Where there is no room for that or for
  a repair, the file goes first, once a majority of each shard (of two replicas, the other) has been verified on other nodes (`Room`,
  `Ballast`). A sound file is taken out of use before they are asked, so two holders can't count on each other. A file counts as ruined only if its
  directory reads and is wrong: the simulator caught a first try deleting one after a passing read error. Shrinking a file in place
  was rejected: files never change, and backups may share them.
- **Test:** `BadFileTest.aRuinedOneMakesRoomOnceBothOtherHoldersHaveItsStrings`, and `OnlyCopyTest`'s two tests of wasteful files.
- **Cost:** Those shards are one replica short until they are fetched again. With one or two replicas, a sound file's shards
  [move away instead](full-node-with-few-replicas-frees-nothing.md).
