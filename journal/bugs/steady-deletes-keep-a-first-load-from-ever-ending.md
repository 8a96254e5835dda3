# Steady deletes kept a first load from ever ending

- **Found by:** An independent tester (a model).
- **Showed as:** Each delete rewrote every file, each step took the newest snapshot, and the target stayed empty.
- **Cause:** Each step took a fresh view.
- **Fix:** A run keeps its source's metadata, and takes only the keys of each fresh load. It lets go if a file has gone, or the target was published or reshaped.
- **Test:** `MirrorTest.aRunPublishesTheSnapshotThatItBeganWith`, and the model.
- **Cost:** A long run publishes a snapshot that is as old as it is.
