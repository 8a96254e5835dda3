# An earlier release's commit failed each load of a few domains

**Found by** an independent tester (a model), trying the fix that caused it. It was never released.

**How it showed.** A dictionary held addresses in mixed case at over 32 domains. A load with fewer failed with "spellings are not known" whenever a client of the third release committed while it was open.

**Cause.** Past 32, [the domains](respellings-that-may-be-two-ids.md) are kept as one spelling. So a small load's own were new each time, and a new spelling needs every string to have been scanned. So it was with prefixes past 16.

**Fix.** A spelling that the dictionary would not keep raises no doubt, since it can have no rival.

**Test.** `RulingTest.aFewOfManyDomainsOrPrefixesNeedNoScanOfAnotherReleasesStrings`.

**Cost.** None.
