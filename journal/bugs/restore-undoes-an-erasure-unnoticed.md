# A restore undid an erasure, and said nothing

**Found by:** a review of the manual (a model).

**How it showed:** `backup`, `erase`, `drop`, `restore`: the value decoded again. So it did after lost history and `resume`.

**Cause:** Only the lost versions recorded the erasure.

**Fix:** The time of a dictionary's last erasure is kept in the catalog, in what a drop leaves, in the witness and in backups. `restore` and `resume` are refused if a later one is known, until `--erase-again` (`LostErasures`).
Version numbers would not do, since a restore uses them again. Repeating the erasure unasked would need all of its codes in the witness.

An independent tester (a model) found two gaps. Erasures by 0.5.0 had no time, so `upgrade` now puts their number in its place. And a held restore's own erasure hid an earlier one of its original, so it now adds only 1.

**Test:** `LostErasuresTest`, and `EarlierErasuresTest` for those of 0.5.0.

**Cost:** It needs format 5. Only the last times are compared, so [of two copies that have both erased, the later hides the other](later-erasure-hides-another-copys.md).
