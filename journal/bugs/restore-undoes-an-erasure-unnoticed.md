# A restore undid an erasure, and said nothing

**Found by:** a review of the manual (a model).

**How it showed:** `backup`, `erase`, `drop`, `restore`: the value decoded again. So it did after lost history and `resume`.

**Cause:** Only the lost versions recorded the erasure.

**Fix:** The time of a dictionary's last erasure is kept in the catalog, in what a drop leaves, in the witness and in backups. `restore` and `resume` are refused if a later one is known, until `--erase-again` (`LostErasures`).
Version numbers would not do, since a restore uses them again. Repeating the erasure unasked would need all of its codes in the witness.

**Test:** `LostErasuresTest`.

**Cost:** It covers erasures from format 5 on.
