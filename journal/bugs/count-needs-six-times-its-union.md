# `count` needed six times its union

**Found by** an independent tester (a model), holding the manual's limits against the command.

**Showed as** "Out of memory" for a union of 125 MB, at `--memory 640m`.

**Cause.** It held the old union, a file's bytes, their parsed copy, and the new union twice.

**Fix.** Files are parsed as they are read, and a large one is merged a megabyte at a time. `RunningUnion` replaces one range of keys at a time.

**Test.** `CountingMemoryTest` counts a union of 41 MB in 96m, and `BitmapTest` holds the running union against a `BitSet`.

**Cost.** A file that is over a twelfth of the memory is merged by one core.
