# One long name ended the voters

**Found by:** an independent tester (a model), reading the code.

**How it showed:** A dictionary's name of 21 MB, sent with a read credential, ended each leader in turn.

**Cause:** Nothing held a name that is looked up to its limit, and the answer quoted it.

**Fix:** The requests' constructors, which run in clients and in nodes, check names and load ids, and cut a refusal's reason at 8,192 characters. A node also
limits a request by its heap.

**Test:** `OversizedRequestTest.namesAndReasonsAreBoundedBeforeAnythingQuotesThem`.

**Cost:** A name of over 128 characters is INVALID, where it was NOT_FOUND.
