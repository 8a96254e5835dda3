# Silent callers prolonged a wait without end

- **Found by:** a developer (a model), from the code
- **How it showed:** A load that waited at a gateway behind stuck loads was never told that it was busy, while silent Flight callers kept coming.
- **Cause:** [Each drop of a silent caller](unread-answers-exhaust-the-gateway.md) renewed every wait, though one that came later frees nothing for those before it.
- **Fix:** A drop renews only the waits of later calls. A call has a finite number before it, so its wait ends.
- **Test:** `TurnsTest.silentCallersWhoComeLaterDoNotProlongAWait`.
- **Cost:** None.
