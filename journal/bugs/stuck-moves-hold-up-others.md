# A stuck move or a busy dictionary held up other healing

- **Found by:** A developer (a model), by reasoning.
- **Showed as:** In tests: a full node freed nothing while any move in the dictionary was stuck. A lost replica waited `--repair-after` again for a new home that had died too. And
  a node never repaired a quiet dictionary while it trailed a busy one.
- **Cause:** `Room` waited for all moves. `Mover` looked for another home only if the first was full. `Repair.run` kept the node's one repairing thread for as long as it gained anything.
- **Fix:** `Room` goes ahead once the moves have not changed for far longer than a copy takes. A move to a node that is full, or silent for 30 s, gives way to others. Dictionaries get a
  pass each, in turn. Held replicas come before moving ones, which must not take the room that was freed for them.
- **Test:** `MovedShardsTest.aMoveThatIsStuckDoesNotKeepItFull`, `TooFewNodesTest.aLostReplicaDoesNotWaitForANewHomeThatHasDiedToo`,
  `SlowNodesTest.aBusyDictionaryHoldsUpNoOthersRepair`.
- **Cost:** Copying still works a quarter of the time while any dictionary has a load open, by design.
