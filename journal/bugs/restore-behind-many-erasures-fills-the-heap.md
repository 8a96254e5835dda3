# A restore that lacks a million erasures fills a small node's heap

It is open, and 0.7.0 does not have it: it came with [erasures by value](../erasure-by-value.md). That change was kept, since the bugs that it ended let erased values decode.

- **Found by:** an independent tester (a model), as three scripts.
- **Shows as:** A node of `256m` has erased a million ids in hex, within its stated 1.4 million. A backup from before them is restored.
  - Its first decode ends the node with `OutOfMemoryError`.
  - So does its `resume`, and then every start of the node.
  - With 250,000 such ids the node lives, but counts as full of erasures. A value that is loaded again is hidden, but its bytes stay in a pack file, and `status` says nothing.
- **Cause, by reading:** A lacked list takes 28 bytes for each spelling, and an id in hex has two. `HiddenStrings` and `Erasures` each hold them, and copy them whole as they grow. Neither the restore nor the resume asks for room. `Sweeps` is refused by `ShardRoom.requireRoomToErase`, and only logs that once.
- **Meanwhile:** Restore a backup from after the erasures, or raise `--memory`. With `768m` the third case passed.
- **Test:** The script of this name, for the resume. The other two cases have none.
- **The likely fix:** Charge lacked and awaited values to the budget for erasures before they are read, and refuse the restore with that advice.
