# `resume` kept a version that the witness never had

**Found by** an independent tester (a model), on real processes.

**How it showed.** A load commits while the witness is away, and is never confirmed. The folders are put aside, and an older backup is restored. It lacks nothing that was confirmed, so it
goes on, and confirms the same codes for other strings. Then the first folders are put back. Loads stopped, but after `resume --after` those codes meant the unconfirmed load's strings.

**Cause.** `resume` retires codes above the surviving head, and keeps all of that head. An entry had only the other history's head, which can't tell a catalog that is behind from one that has gone another way.

**Fix.** An entry has the last version of each era. One rule follows (`Standing.forks`): each code that a dictionary has given, up to an entry's highest, must be from a version that the entry knows.
Otherwise the dictionary has forked. It is stopped, no `resume` opens it, its versions after the fork are not read, and nothing of it is written to the witness. Reading the code showed the same fault by four more roads, and the rule closes them too:

- a dictionary that was made again under its name;
- a pinned read of the stopped dictionary;
- the `resume` of another dictionary, whose entry recorded the forked head, so that a retry of the load was confirmed;
- a confirmed history that has been given up since. An entry keeps the eras of those, so their own folders can still be put back, and no others.

**Options.** Comparing only the codes that both histories have in use misses the last road. Refusing every code in the other's retired range, with no inherited eras, would strand the newest folders after a
mistaken restore and `resume`. A `resume` that takes versions away would need no other folders, but every node would have to undo merges.

**Limits.** It fails closed if two histories both ran and both left an entry: neither goes on, though only one was confirmed. Two that come from one image of a leader's memory share an era, and are told apart only if the catalog's is at least as long.

**Tests.** `WitnessTest.aResumeKeepsNoCodeThatAnotherHistoryHasConfirmed` and the three after it, two planted bugs, and the rule `no_fork` of `witness.pml`, which used to excuse this.
