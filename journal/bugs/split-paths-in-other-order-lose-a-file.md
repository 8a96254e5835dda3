# Two writers read the same file

Cases: split-paths-in-other-order-lose-a-file.

**Found by** an independent tester (a model), reading the code.

**Showed as** a load of 1,000 strings for 2,000, when `--split` writers had the same PATHs in another order, with files of one name and size.

**Cause.** The digest of the listing had only names below the PATHs, and sizes.

**Fix.** It also has the order of the paths of files that share a name. Not the paths themselves, as each machine may mount them elsewhere.

**Test.** `OtherWritersTest`.

**Cost.** All writers of such a load must run one release.
