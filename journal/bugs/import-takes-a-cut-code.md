# An import took a cut code

**Found by:** an independent tester (a model).

**How it showed:** A table that was cut in its last code imported 1004497 as 1004.

**Cause:** `--code-column` was always read as with `--as-is`, which has no checks.

**Fix:** It gets the checks of any other column, in `import` and `mark`, and on workers.

**Test:** `ImportTest.aTableThatIsCutInItsLastCodeIsRefused`.

**Cost:** The checks of one more column. A cut that leaves a code as long as many others still can't be seen.
