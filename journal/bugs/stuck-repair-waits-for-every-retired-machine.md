# A stuck repair asks every machine that was ever a member

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** With 26 drained machines switched off, loads stayed stopped for 3 s for each after a needed replica had returned. The search for a scratch dictionary's lost shards likewise held up another dictionary's repair for minutes.
- **Cause:** Members are never forgotten. `Repair.readUnconfirmed` asks each in turn, for 3 to 5 s, and a node has one thread for all repairs.
- **Test:** `RepairStallsTest.alsoIfManyMachinesWereOnceDrained` is expected to fail. The form with a scratch dictionary has no test of its own.
