# The simulated disk kept a file that had been replaced

**Found by** a model, in seed 700393 of 5,000 fresh ones at 8df2a975. It is a fault of the simulator, and not of the product.

**How it showed.** `verify` said that all was well, but after a power loss one node's `identity` was damaged.

**Cause.** Two faults struck `identity` between its rename and the folder's sync: a bit was flipped, and the file was replaced by one with the same bit flipped back. The node read the new, sound file.
The sync then gave the lasting name to the first file, which no real folder does.

**Fix.** A replacement holds for the renames that are yet to be synced, too. No check, limit or random draw changed. With that alone, the seed meets the same faults and passes.

**Test.** `WorldTest.aFileThatIsReplacedBeforeItsNameIsSyncedStaysReplaced`.

**Cost.** None.
