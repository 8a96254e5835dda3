# A swap of folders with a drained voter leaves a seat that nobody fills

It is open. No code or version is lost, and no answer is wrong.

- **Found by:** the simulator, on seed 2915 at 6ae78358. `AllIsWell` fails with "These voters are not taking part in the catalog yet: n3:7000."
- **Shows as:** The catalog has five seats and four voters, for good. It has a leader and `verify` passes. But it bears one failure fewer, and "latest" needs the witness, as whenever a voter is away. `status` names a sound voter, and by our reading neither restarting nor draining that one helps.
- **Steps:** All five nodes vote. n3 is drained, and keeps its vote for want of a successor. n1 and n3 then swap folders, and the disk at n1 fills.
  1. The leader enlists the drained node, now at n1, as a new voter. That gives up its log and its id, but can't save the new ones, so the change is refused.
  2. The next leader moves the other log's seat from n1 to n3. The old id's seat is still at n3, so the roster has that address twice, and n1 not at all.
  3. The disk gets room, and n1 answers with an empty log from then on.
- **Cause:** Two rules refill a seat, and neither applies. `Reseating.keepOrRefill` gives it to the node at its address, but that one has a seat already.
  `Seats` sees four addresses where it wants five, and looks for a candidate. It takes a drained node only for a vacant seat, and it calls a seat vacant only if its address has no member.
- **Wrong guess:** The fence's runs, which had just changed and had stalled voters before. The leader's surveys show all five nodes past their gates. Both rules are as in `f77c00bd`, where we have not tried these steps.
- **Test:** `VacatedSeatTest.aDrainedVoterThatSwapsFoldersOnAFullDiskTakesItsSeatBack`, which is expected to fail. It needs no election, and showed the bug on each of ten seeds at 1fa92428.
- **Meanwhile:** Add a node. By our reading `Seats` then asks for five addresses, and that change drops the dead seat. We have not run that.

| Option | Verdict |
|---|---|
| `Seats` calls a seat vacant if another voter has its address | The likely fix: the drained node then takes its vote back, as after any other move. `Consensus.voters()` lists each address once, so it must tell of such seats. It changes what other seeds do, and came too late for the release's checks. |
| `Reseating` drops a seat whose address another voter has | In a swap whose other half is only down, that would give up a voter that is about to return. |
