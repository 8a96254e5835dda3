# Two loads in parts blocked a gateway

- **Found by:** an independent tester (a model), at 40c2edec
- **How it showed:** Two Flight loads of 8 parts each, at a gateway with `--calls 8`, waited for each other until `--timeout`, and failed. So they did in 0.5.0.
- **Cause:** `Turns` gave turns to single parts, and each keeps its turn while it waits for the others.
- **Fix:** A load *gathers* from its first part's turn until all have one. Another's first part gets a turn only if the parts of every gathering load would fit with its own.
  A gateway can't tell whether missing parts are late or at another gateway, where they may wait behind the load that is held back here. So a load stops gathering a quarter of `--timeout` after its last part came,
  unless more of them, or unread calls from that time, are in the queue.
- **Weighed, and not built:** a part that waits could lend its turn. But it still holds its rows, so up to twice `--calls` loads would share the memory of `--calls`.
- **Test:** `WaitingLoadsTest.twoLoadsWhosePartsComeInTurnBothCommit`, and three in `TurnsTest`.
- **Cost:** Overlapping loads that are spread over several gateways may wait that quarter.
- **Small parts** now wait for each other without a turn, if their rows fit in the room for waiting loads. Test: `WaitingLoadsTest.smallLoadsThatWaitForTheirOtherPartsHoldNoTurn`.
- **Open:** Large parts that start further apart than that can still block each other. So can loads at two gateways that each have room for only one, and chose different ones, since gateways share nothing.
  Nothing commits, and both can be run again. `TurnsTest.twoGatewaysGiveTheirOnlyTurnsToOneLoad` is expected to fail.
