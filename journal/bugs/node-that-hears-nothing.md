# A node that hears nothing answers as before

**Found by** independent testers (models). It is what remains of [the old name](cut-off-voter-gives-the-old-name.md), [the credential's limit](cut-off-node-serves-a-renamed-dictionary.md) and [the abandoned history](given-up-voter-answers-from-behind-a-cut.md).

**How it shows.** A node is cut off from the leader and from the witness, and so is its reader from every current voter. It gives a name's former dictionary or a version that was given up, judges a credential by the old name, and [decodes an erased value](node-that-missed-an-erasure-decodes-it.md).
A node that does reach the witness takes about 3 s to heed it, and 11 s in a resting cluster. A reader that has the dictionary open keeps it until a voter tells of a later one.
Those two are open, and not impossible: the node could read the witness before each answer, and tell the reader. Neither has been tried.

**For the rest no fix is possible** that keeps the promise of pinned reads while most voters are down. The node and its reader get the same messages, none, if the other voters and the witness are down and nothing has changed.
A lease would end those reads. A `rename` that waited for every node would not help `resume`, whose purpose is to go on without some.

**Test.** `CutOffNodeTest`: `withoutTheWitnessItCannotKnow`, `itHeedsTheWitnessAtOnce` and `itTellsAReaderThatHasTheDictionaryOpen` expect the fault.
