# Too many files ended in "Out of memory"

**Found by** a developer (a model).

**How it showed.** With `--memory 256m`, 20,000 small files were loaded. 30,000 failed after 47 s, and 50,000 after 17 s, with no word of the cause.

**Cause.** Each file holds about 7 KB of heap.

**Fix.** A run with `--out` is refused once it has listed more than one file for each 6 KiB of heap, and told which `--memory` to give. Just below that it can still run out.

**Test.** `WholeOutputsTest.moreFilesThanFitInMemoryAreRefusedBeforeAnyIsRead`.
