# A `bitmap` run took a rival's manifest for its own

**Found by** `OverlappingRunsTest`, at seed 5007790.

**How it showed.** Two runs started at once, and the first one's uploads expired. It exited with 0 over the other's bitmaps.

**Cause.** Manifests agree if their inputs' fingerprints do, and bitmaps have none.

**Fix.** Only its own manifest lets such a run succeed.

**Test.** `PublishingTest.aBitmapRunDoesNotTakeARivalsManifestForItsOwn`.
