# Too large a batch failed the other calls on its connection

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** 54 of 100 sound loads beside such a call failed.
- **Cause:** gRPC had ended the call, and `FlightPort` sent a second status, which Netty takes for an error of the connection.
- **Fix:** `CallEnd` closes only a call that is not over. It is a stream tracer, which hears of the end before gRPC queues its own status. Asking the
  listener would leave a race when the gateway refuses the same call for another reason.
- **Test:** `FlightOverloadTest.tooLargeABatchOrCommandFailsOnlyItsOwnCall`.
- **Cost:** None.
