# A stalled backup put erased values back

- **Found by:** An independent tester (a model), by pausing `backup`.
- **Showed as:** One run stalled, values were erased, and a second run rewrote the folder. The first then wrote the blocks that it had in hand,
  exited with 1, and left them until the next run. No restore gave them.
- **Cause:** Only a run that finished deleted leftovers, and it judged them by its own manifest. That also missed a stalled run that
  finishes, as one can when a rewrite has deleted the manifest that had taken its number.
- **Fix:** However a run ends, it lists the folder again and goes by the manifests that are there (`BackupFolder.tidyAfter`). It deletes nothing
  until one of them has its number or a later one, so a manifest whose outcome is unknown keeps its parts.
- **Test:** `BackupTest.anOvertakenRunLeavesNoFiles`.
- **Still open:** A run that is killed after such a write, or can't reach the folder, or whose worker writes after it has ended. The next run deletes those files.
