# /metrics never answered again

**Found by:** an independent tester (a model), reading the code.

**How it showed:** A node that had no descriptor to spare at its first scrape never served /metrics again.

**Cause:** The first scrape loaded two of the JDK's libraries, and a class that fails to initialise stays failed.

**Fix:** A web server loads them as it starts.

**Test:** `NodePortsTest.theFirstScrapeHasNoLibraryLeftToOpen`.

**Cost:** The first scrape's work is done at the start.
