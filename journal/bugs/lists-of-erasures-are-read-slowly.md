# The lists of erasures are read slowly

It is open.

- **Found by:** Independent testers (models), on real processes.
- **Shows as:** With 200 ms for each request to the witness:
  1. A restore that lacks 365 erasures refuses decodes for over a minute after each start of a node.
  2. With 30,000 lists in the witness, of any dictionaries, a standby decodes nothing, while its `status` shows no problem.
  3. With 10,000 lists, a `resume` soon after an erasure is refused for "an erasure that has no list", though the list is there.
- **Cause:**
  1. `HiddenStrings` reads the lists one after another, keeps them only in memory, and keeps none until it has all.
  2. `ListWatch` and `Tidings` list the whole folder, and the lease's 5 s run from the start of that.
  3. `ErasureKeeper` waits 1.5 s for that listing, and then holds an older one against records that it has just read.
- **Test:** `WitnessStallsTest.soDoesOneThatLacksMany` is expected to fail. It shows the first, and [a script](../../verification/known-issues/cases/standby-decodes-nothing-once-the-witness-has-many-lists.sh) the second. The third has no test.
