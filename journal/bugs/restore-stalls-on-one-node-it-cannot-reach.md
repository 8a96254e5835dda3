# Restore stalls on one node it cannot reach

**Found by:** an independent tester (a model).

**How it showed:** One node of four is cut off from the operator's machine, though not from the other nodes. `load` and `backup` from there go on. `restore` makes no progress, however often it is run, and blames every node, while `status` shows all four up.

**Cause:** Only a shard's first holder that the leader finds fit reads the backup, and the others copy from it (Repair). The command's own failure to reach it is swallowed as "anotherHolderTakesOver" (LocalCarrier), and nobody does.

**Fix:** A holder that has got nothing the usual way for 5 s reads from the backup whatever no other holder has.

**Test:** `KnownIssuesTest.staysFixed` runs [its script](../../verification/known-issues/cases/fixed/restore-stalls-on-one-node-it-cannot-reach.sh).

**Cost:** Behind a slow first holder, part of the backup may be read by each replica.
