# Waiting loads stopped the gateway's pinned reads

- **Found by:** an independent tester (a model)
- **How it showed:** With the witness away and two loads a second, every pinned decode was refused as busy.
- **Cause:** Loads and reads shared the turns, and a waiting load kept its own for the whole timeout.
- **Fix:** While loads and unread answers have every turn, a spare one opens for reads (`Turns`). In a full queue a read takes the last load's place. A Flight call is known as a load only once it
  has a turn, so it hands the spare back and keeps its place. To set one of `--calls` aside would have stopped a load of that many parts, and to trade turns for room only puts the fault off.
- **Test:** `WaitingLoadsTest`.
- **Cost:** Each call spills sooner, by one part in `--calls` + 1, to leave memory for the spare. While loads are stuck, reads run one at a time.
- **What stays:** One dictionary's stuck loads still make other dictionaries' loads wait.
