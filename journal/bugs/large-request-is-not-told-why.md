# Too large a JSON request was not told why

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** The 413 had no `Permacode-Error`, and a Python caller that sent 20 MB got a reset in its place.
- **Cause:** Some refusals went past the code that sets the header, and the server hung up on the unread body.
- **Fix:** Every refusal goes through `Dispatcher.refuse`. The rest of the body is read and dropped, within the 30 s that a request has.
- **Test:** `JsonOverloadTest.aCallerThatSendsTooMuchBeforeItReadsIsToldWhy`.
- **Cost:** None.
