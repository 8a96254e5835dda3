# A load was aborted while nodes were busy copying it

- **Found by:** An independent tester (a model), on real processes.
- **Showed as:** Every run failed for "no progress" if the copies between nodes outlasted `--timeout`.
- **Cause:** Only building segments counted as work.
- **Fix:** Nodes report the extents that they have copied, and a count above a node's highest so far is progress.
- **Test:** `StalledServerTest.copyingIsProgressButCopyingAgainIsNot`.
- **Cost:** A field that earlier releases skip.
