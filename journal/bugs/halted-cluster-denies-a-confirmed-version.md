# A stopped dictionary said that a lost version didn't exist

**Found by** an independent tester (a model), in a record of clients' requests.

**How it showed.** After a restore, a read pinned to a confirmed version got `NOT_FOUND`, which callers take as final. It worked again once the newest catalogs were back.

**Cause.** `Facts` went by the head alone.

**Fix.** While a dictionary is stopped, a reader's request for a later version or code gets `HALTED`, with the reason. A load's refusal now also waits until the nodes are heard,
so that it names the highest code that any has seen.

**Test.** `OldCatalogTest.aReadOfALostVersionIsNotToldThatThereIsNone`.

**Cost.** None.
