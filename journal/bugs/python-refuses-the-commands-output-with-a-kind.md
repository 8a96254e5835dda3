# Python refused the command's output after `--as`

- **Found by:** an independent tester (a model), trying to break the fix of [joined-tables-decode-under-one-mark](joined-tables-decode-under-one-mark.md)
- **How it showed:** Sound codes beside binary UUIDs, or doubles, were said not to be theirs.
- **Cause:** The values were encoded again as the seal's kind, and the command's files have no seal. The gateway takes no floats.
- **Fix:** Whole floats go as integers, and each kind whose shape the decoded values have is tried.
- **Test:** `package_test.py`: `test_the_commands_output_passes_whatever_its_values_were_read_as`.
- **Cost:** Such an encode may survey the dictionary's spellings, also on the way to a refusal.
