# Marked bitmaps forgot their grouping

- **Found by:** An independent tester (a model).
- **Showed as:** After `mark --assume-same`, `count --by-name` added a campaign's bitmap to that of the country with the same code, with status 0. It refused the originals.
- **Cause:** The copy's manifest had no grouping, and all such manifests have the same empty id, so they passed for one job's.
- **Fix:** The copy records its inputs' columns and their marks, and inputs of two groupings are refused. A copy that doesn't say is taken as a grouping of its own in each folder, so merging it needs `--assume-same`.
- **Test:** `CountsTest.aMarkedCopyKeepsItsGrouping`.
- **Cost:** Earlier copies can't get their grouping back, except by marking the originals again. Counting several of their folders by name now takes the option.
