# Moves put two of a shard's three replicas in one zone

- **Found by:** an independent tester (a model), who added nodes to two of three zones under a stream.
- **Showed as:** While replicas moved, some shards had two holders in one zone, and `status` showed no problem. A load was then confirmed in that zone alone. With that zone lost, the version could not be read, and loads stopped.
- **Cause:** Where two holders of a shard had to change, `MovePlan` paired every leaving node with every new one, and took the first pair that fitted. A stand-in for a stuck home only preferred another rack, and gave that up as soon as the preferred node had enough to copy. `status` looked only at layouts that had nothing left to move.
- **Fix:** One rule in `MovePlan.crowds`: no move leaves more of a shard's replicas in one rack than the shard has now or has in the goal. It holds for ordinary moves, stand-ins and evacuations.
  It never leaves a holder without a move. If a new node shares a leaving holder's rack, they pair. Otherwise that holder's rack has more than the goal gives it, so another has fewer, and its new node will do.
  A shard that lacks its majority tries the homes that keep racks apart first, and then any. A move that an earlier release began is called off if it crowds a rack. `status` names a crowded rack while replicas move too.
- **Test:** `MovesAmongZonesTest`, whose storm also erases, imports, renames and restores. Its three scripts of this bug fail without the fix, and two bugs are planted in `ZonePlants`. In the general storms `RacksStayApart` checks every layout that is logged.
  The tester's script passes as a copy that waits 240 s for the moves, and not 60: with no crowding left to stop at, it has to see them end, which took 76 s on three cores.
- **Cost:** No more is copied. A replica that must leave its node now waits if the only homes that keep racks apart are down or full. That lasts until they return, or until `--repair-after` takes them out of the goal. With two replicas, a full node is not evacuated into the other holder's rack.

| Option | Verdict |
|---|---|
| Pair only within a rack | It stalls whenever a shard changes racks, as with four racks or a drained one. |
| Sort the pairs by rack, and keep the rest as a fallback | The fallback is taken whenever the right node is busy, which is the usual case in a large move. |
| Never let a move crowd a rack, whatever the goal | With two racks, or one that is gone for good, no repair could finish. |
