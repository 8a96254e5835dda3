# The advice on lost history named a command that was refused

**Found by** an independent tester (a model), on real processes. Case: `versions-is-refused-while-stopped`.

**How it showed.** Before putting folders back, the operator was told to check `permacode versions`. That fails while the dictionary is stopped.

**Cause.** It lists every version, which a stopped dictionary can't vouch for.

**Fix.** The advice names `status`, which gives each dictionary's last surviving version.

**Test.** `OldCatalogTest.theCommandThatTellsWhatGoingBackWouldLoseWorksWhileLoadsAreStopped`.

**Cost.** None.
