# A file was closed under its reader (also verify-fails-beside-loads)

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** Beside tiny loads, a large load was staged again and again, and `verify` failed on a sound dictionary.
- **Cause:** A merged file was closed 5 s after its deletion, whoever was reading it.
- **Fix:** `Readers` keeps a file open for every request that began before it was replaced. A second search or a check keeps only its own
  chain's files. The 5 s remain as a minimum, for replicas that are still copying.
- **Test:** `BusyFilesTest.aReaderKeepsItsOwnFilesOpenForAsLongAsItTakes`.
- **Cost:** A deleted file takes up room until its last reader ends.
