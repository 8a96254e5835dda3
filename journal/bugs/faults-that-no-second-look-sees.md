# Faults that no second look sees

- **Found by:** Its developers (models), listing [what two searches share](../second-search.md#what-two-searches-on-one-node-share).
- **Shows as:** If the same bit flips in both searches, after their checksums, a string gets a second code. A bit that flips in a client, or in an answer before its checksum, makes that answer wrong.
- **No fix is possible** for the whole kind. Any number of searches can be struck alike, and a value before its first checksum, or a code after its last, has nothing to be compared with.
  Searching on another machine would cover one faulty processor. That was [built, and taken out](../second-search.md#the-two-designs).
- **Test:** `WrongIndexTest.theSameBitFlipsInBothSearchesAfterItsChecksum`, which is expected to fail.
