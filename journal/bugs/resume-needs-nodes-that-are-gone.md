# `resume` asked for nodes that had been replaced

**Found by** an independent tester (a model), on real processes. Case: `resume-needs-nodes-that-are-gone`.

**How it showed.** All holders of a shard were replaced after a backup of `catalog/`, which was then restored. Running nodes had every string, but `resume` was refused, and its advice ended in giving the dictionary up.

**Cause.** It asks the holders that the old catalog names, and no replica moves while a dictionary is stopped. An empty node at such an address fetches its shards from whoever has them, but nothing said so.

**Fix.** For the shards that no holder proves, it asks every running node whether it has kept them (`ProveKept`). That is a request of its own, since `Prove` lets other nodes delete their copies.
No replica moves before `resume`, which would change a catalog that may yet be put aside. Afterwards the gone holder is replaced as any other, and its successor fetches from whoever has the strings.

Nodes that run through the restore [need no restart](unnamed-running-node-blocks-resume.md).

**Test.** `MovedShardsTest.resumeNeedsNoHolderThatWasReplacedSinceTheBackup`.

**Cost.** A kept file that goes on into lost versions is believed by its header. Its strings are checked only when they are fetched.
