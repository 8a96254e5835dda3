# A folder that lost its identity was refused for good (also second-identity-is-not-watched)

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** Every shard stayed a replica short until someone emptied the folder. The simulator's seed 20641 met it. The loss of the
  second record alone went unnoticed until the next scrub.
- **Cause:** The leader refused strings with no id, from the time when a node deleted whatever was not placed on it.
- **Fix:** It is admitted as the member at its address, as an empty folder is. Its slabs count only if they match the catalog, and those of
  other shards stay until a holder proves them. At an unknown address, or if its shards suit
  another member better, it is still refused. So it is at its own address once its shards have been rebuilt elsewhere: it then looks like another member's folder, and emptying it, as the refusal says, loses nothing. Admitting it there was tried, and let in a folder at the wrong address (`WholeNodesTest`). The second record is looked for each second.
- **Test:** `UnfitNodesTest`, `NamelessFolderTest`, `AdmissionsTest`.
- **Cost:** One listing of the folder a second.
