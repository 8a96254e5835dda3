# A node that hears nothing answers as before

**Found by** independent testers (models). It is what remains of [the old name](cut-off-voter-gives-the-old-name.md), [the credential's limit](cut-off-node-serves-a-renamed-dictionary.md) and [the abandoned history](given-up-voter-answers-from-behind-a-cut.md).

**How it shows.** A node is cut off from the leader and from the witness, and so is its reader from every current voter. It gives a name's former dictionary or a version that was given up, judges a credential by the old name, and [decodes an erased value](node-that-missed-an-erasure-decodes-it.md).
A node that does reach the witness takes about 3 s to heed it, and 11 s in a resting cluster. A reader that has the dictionary open keeps it until a voter tells of a later one.

**Fix.** A node now needs [a lease](../leases.md) from the leader or the witness. This page had held that no fix could keep pinned reads while most voters are down. The witness keeps them, and only the loss of both stops them.

**Test.** `LeasesTest`, `CutOffNodeTest`, and `LostErasuresTest.withoutTheWitnessItDecodesNothing`.
