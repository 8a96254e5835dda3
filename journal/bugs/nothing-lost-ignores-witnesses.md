# `resume --nothing-lost` overruled nodes that had seen more

**Found by** an independent tester (a model), reading the fix of [restored voters](restored-cluster-gives-codes-again.md). Case: `nothing-lost-ignores-witnesses`.

**How it showed.** It exited with 0 though every node remembered a whole dictionary, or an `alter`, that the catalog lacked.

**Cause.** It looked only at the lost versions of each dictionary that it resumed.

**Fix.** It is refused while any node has a lost milestone or a lost dictionary.

**Test.** `OldCatalogTest.nobodyCanVouchThatNothingIsLostWhileANodeHasSeenMore`.

**Cost.** A field in the request.
