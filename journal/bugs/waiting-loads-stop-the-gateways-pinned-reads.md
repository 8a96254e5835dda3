# Waiting loads stopped the gateway's pinned reads

- **Found by:** an independent tester (a model)
- **How it showed:** With the witness away and two loads a second, every pinned decode was refused as busy.
- **Cause:** Loads and reads shared the turns, and a waiting load kept its own for the whole timeout.
- **Fix:** While loads and unread answers have every turn, a spare one opens for reads (`Turns`). In a full queue a read takes the last load's place. A Flight call is known as a load only once it
  has a turn, so it hands the spare back and keeps its place. To set one of `--calls` aside would have stopped a load of that many parts, and to trade turns for room only puts the fault off.
- **Test:** `WaitingLoadsTest`.
- **Cost:** Each call spills sooner, by two parts in `--calls` + 2, to leave memory for the spares. While loads are stuck, reads run one at a time.
- **Other dictionaries' loads** waited too. A second spare now takes a load of a dictionary that has no turn. A JSON call tells its dictionary only in its body, so it may hand that spare back,
  and wait with its body in the room for unread answers. Tests: `anotherDictionarysLoadsGoOnOverFlight` and `anotherDictionarysLoadsGoOnOverJson`.
- **Small loads** now give their turn up once their rows are read, and wait for the cluster in the room for unread answers. What had only put the fault off was one pool for all. Now a dictionary's next load gets no turn while its waiting ones have more room than is free,
  so each stuck dictionary leaves half. Tests: `anotherDictionarysLoadsGoOnOverJson`, which now has three stuck dictionaries, and `TurnsTest.floodsOfSmallLoadsToStuckDictionariesLeaveOthersTheTurnsAndSomeRoom`.
- **Open:** A load whose rows don't fit in that room keeps its turn. Such loads of a second stuck dictionary take the spare, and a third's then wait (`TurnsTest` is expected to fail).
  No order of turns cures that: with any number of spares, one more stuck dictionary takes the last. A turn would have to be taken back from a running load, which can't be told from a large one that is
  working, and whose outcome would be unknown. That was not built. A stuck load gives its turn up after `--timeout`.
