# `resume --nothing-lost` overlooked a dictionary that only the client remembered

**Found by** an independent tester (a model), reading the code.

**How it showed.** Every folder was restored from before a dictionary was created. The client that had loaded into it ran `resume --nothing-lost`, which exited with 0.

**Cause.** The client checked only the dictionaries that the catalog listed. Its state files named no cluster, and one from a deleted cluster at the same address proves nothing.

**Fix.** Each state file also has a line for the cluster, which earlier releases take for an address. The command is refused if a file has this cluster's, and the catalog lacks that dictionary.

**Test.** `HistoryTest.norDoesItVouchForARestoreThatLacksAWholeDictionary`.

**Cost.** A dictionary that was given up long ago refuses it too, until its file lapses or is deleted. The message says so. A dictionary that only an earlier release has used is not noticed.
