# A `--by` column that follows a set's column gave 0

- **Found by:** A developer (a model), who noted it in [the journal](../questions-that-give-zero.md).
- **Showed as:** A retention curve with sets on `dt` and `--by day` printed 0 for each day.
- **Cause:** Each group has only its own rows. That was refused only when `--by` named the sets' very column.
- **Fix:** It is also refused if the tables show that each cell of the sets' column has one group, and no group has different cells of two sets. See [the design](../questions-as-they-were-asked.md).
- **Test:** `AskedQuestionsTest.groupsThatFollowTheSetsColumnNeedASpan`.
- **Cost:** Two columns are read again, until a cell has two groups. Days that each have a single campaign, and no two the same, are refused too.
