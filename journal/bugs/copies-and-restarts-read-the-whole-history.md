# Copies and restarts read a dictionary's whole history

- **Found by:** independent testers (models), on 250 machines and with forged histories on one.
- **Showed as:** The repair of one dead node stopped a stream for 40 s at a stretch. The voters read every record over a dozen times for it. Adding a node held up commits for a quarter of the time. A restart with a quiet shard took up to 21 s. A hundred scattered decodes stalled another dictionary's loads.
- **Cause:** A shard could follow the catalog only one record at a time. Those reads shared their queues with what commits need. A moving replica counted as nearly there by its strings, however many versions it lacked.
- **Fix:** [A far shard goes by a digest and a peer's list](../copy-by-peers.md), and bulk reads have queues of their own.
- **Test:** `LongHistoryTest`, and two bugs in `HealingPlants`. The queues and the rule for moving replicas have no test of their own: only the testers' scripts, which go by times, showed them.
- **Changed tests:** `CatchUpTest` required that a node read between once and five times the versions that it had missed. It now requires at most once, and counts the new request too. A second reader found that weaker for the path by records, so a second form has the old bound with no peer listing anything. `RefillTest` has a second form in which no peer lists anything, which catches the planted bug of the windows.
- **Cost:** One more request to the catalog whenever a far shard is looked at, and two for each gap. The gain needs `permacode upgrade`.
