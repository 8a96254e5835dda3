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
- **What stays:** Enough large answers that nobody reads take every turn, and further calls are refused as busy after `--timeout`. Each unread call holds
  megabytes in gRPC that can't be taken back, so some number of them must stop the rest. To drop them sooner would fail the callers that came first.
  An answer of over 4 MiB keeps its turn from the start, since its call still holds its rows, so `--calls` of those are enough. To write the rest of such an
  answer to disk would free its turn, but it would still hold 4 MiB and a batch in gRPC. The room takes only a few more of those, and a `decode` could fill the disk. No answer is wrong, and
  each arrives once it is read. `longAnswersThatAreNotReadYetStopNoOtherCall` is expected to fail.
- **Weighed, and not built:** writing a stalled answer ahead into the room. That should pass the test, whose answers have 16 MB, but any that outgrow the room
  would still keep their turns.
