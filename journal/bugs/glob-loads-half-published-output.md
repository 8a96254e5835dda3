# A load read a glob of a half-published output

- **Found by:** An independent tester (a model).
- **Showed as:** The next stage's output was finished, and short.
- **Cause:** For readers of values a folder counted as an output only if a manifest named one of their files, and manifests are published last.
- **Fix:** It also counts if the log's last entry publishes one of them. Raw input beside an output is still free of it.
- **Test:** `OnePictureTest.aFileThatTheLogHasPublishedNeedsItsManifest`.
- **Cost:** Readers fetch each log's last entry.
