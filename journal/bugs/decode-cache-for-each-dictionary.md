# Each dictionary had a decode cache of its own

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** A lead only: no gateway was run out of memory. Each dictionary that it had decoded could keep a quarter of a call's spool budget
  for good.
- **Cause:** `CodeMap` took its budget for each `Dictionary`.
- **Fix:** All dictionaries of a client share one `PageCache`.
- **Test:** `ReadersMemoryTest.allOfItsDictionariesShareThatMemory`.
- **Cost:** A client that decodes several large dictionaries spills, or asks the catalog again, sooner.
