# A writer that lost its network held up other loads

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** Another load took a minute.
- **Cause:** Its half-sent requests kept a node's memory for requests through 30 s of silence each.
- **Fix:** Such a connection is closed after 3 s of silence if other requests wait for the memory.
- **Test:** `OverloadTest`.
- **Cost:** A writer that pauses for 3 s in the middle of a request to a busy node must send it again.
