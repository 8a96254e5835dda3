# One flipped bit cost an only voter its sealed versions

- **Found by:** Its developers (models), reading the code.
- **Showed as:** In the simulator, `verify` said again and again that the file was being repaired.
- **Cause:** A sealed file was mended only from another voter.
- **Fix:** An only voter keeps a twin of each, and mends from that. `verify` and the scrub make any twin that is missing or damaged, so earlier releases' files get one too.
- **Test:** `LostSealedFileTest.anyOneOfThemIsMended`.
- **Cost:** Twice the bytes for sealed versions, with one voter.
