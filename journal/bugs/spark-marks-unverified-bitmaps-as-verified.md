# Spark marked unverified bitmaps as verified

- **Found by:** an independent tester (a model), in [the marking of Spark's bitmaps](sql-merges-two-dictionaries.md). It was never released.
- **How it showed:** A copy of two dictionaries' tables rightly had the mark of no code. Merged with a sound table, it was written under that table's mark, and decoded to other people.
- **Cause:** `Footers` compared a mark with the highest code, and took that for 0 where it did not read the cells.
- **Fix:** There the mark of no code counts as no mark, so the merge is refused, and a copy is marked so again.
- **Test:** `MergeChecks.setsWhoseMarkVouchesForNoCodeAreNotMerged`.
- **Cost:** An aggregate of codes under that mark needs a vouch or `assumeSame`, as `bitmap` needs `--assume-same`.
