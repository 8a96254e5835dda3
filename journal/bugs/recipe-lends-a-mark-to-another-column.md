# recipe-lends-a-mark-to-another-column

Found by an independent tester (a model), reading the code.

**How it showed.** With the manual's pandas recipe, a frame with two columns of codes lent the last one's mark to both.

**Cause.** pandas gives a frame's `attrs` to every column, and the recipe had one key.

**Fix.** The recipe names its result, and keeps the mark under that name.

**Test.** The gateway's `PageTest`.

**Cost.** A column that is renamed is decoded unchecked.
