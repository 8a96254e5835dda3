# The advised `--as text` renamed only recent groups

- **Found by:** An independent tester (a model).
- **Showed as:** One country was `US` in old days and `us` in new ones, so SQL saw only part of it.
- **Cause:** Only units within the bound were made again.
- **Fix:** The table records how its groups are named. Another naming is refused while any partition would keep the old one. The message advises `--as bytes`, with `--as text` for `count`.
- **Test:** `TableHistoryTest.anAsThatWouldRenameOnlyRecentGroupsIsRefused`.
- **Cost:** An `--as` that renames nothing needs `--assume-same` once. The first refusal still offers `--as text`, so that user meets two.
