# Unread Flight answers took the gateway past its memory

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** After 80 callers that had yet to read, a gateway of 256m held 400 MiB and dropped every call.
- **Cause:** A call gave its turn back when its last 4 MiB were queued. Nothing counted or timed them.
- **Fix:** A finished call trades its turn for room among the port's unread answers (`Turns`), or keeps the turn if there is none. It is closed only
  once its answer has left, and reset at the idle limit. A caller that has gone also leaves the queue at once, and a command may have 1 MiB. gRPC has
  no call to reset a stream: the call's cancellable context is out of reach (tried), so `FlightDataMarshaller` fails on purpose. Only keeping the turn
  would be simpler, but a program that sends many calls before it reads would then wait for itself.
- **Test:** `FlightOverloadTest`: `unreadAnswersTakeTurnsOnceTheirRoomIsFull`, `anAnswerThatIsNotReadInTimeIsDropped`,
  `aCallerThatHasGoneWaitsForNoTurn`.
- **Cost:** The status follows the last batch by a thread's wake-up. A caller that reads after its answer was dropped gets `CANCELLED`.
- **Long answers:** One of over 4 MiB keeps its turn, since its call still holds its rows, so `--calls` of those stopped every other call. Each holds megabytes in gRPC that can't be taken
  back, and to drop them sooner would fail the callers that came first. Now a spare turn opens for the others. A caller that is silent in that one for a quarter of `--timeout`, while
  others wait, loses its call, so no number of unread answers keeps it. Each such drop renews the patience of those who wait behind it, or they would time out behind a burst of such callers. So a call may wait a quarter of `--timeout` for each.
  Tests: `longAnswersThatAreNotReadYetStopNoOtherCall`, `anUnreadAnswerDoesNotKeepTheSpareTurn`, `aCallDoesNotTimeOutBehindCallersThatDoNotRead`.
- **Weighed, and not built:** writing a stalled answer ahead, into the room or to disk. It would still hold 4 MiB and a batch in gRPC, the room takes only a few more of those, and a
  `decode` could fill the disk.
