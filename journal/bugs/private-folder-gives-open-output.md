# Ids that only their folder keeps private come out readable (left as it is)

- **Found by:** An independent tester (a model), on real nodes.
- **Steps:** Under umask 022, put a file of mode 644 in a folder of mode 700. Load it with `--out` in a place that everyone may enter.
- **Shows as:** The output, which has the ids, is 644 in a folder of 755.
- **Cause:** `LocalPermissions.of` takes the mode of the file alone, as `cp` does and as the manual says.
- **Meanwhile:** Give the input mode 600, set a umask of 077, or write into a private folder.
- **Why it stays:** Dropping the bits of those who can't enter a folder above the input would bring back private-staging-hides-outputs. There the
  same input, staged in a private folder, must give an output that others can read.
- **Test:** None, since it is the intended behaviour.
