# Fixed bytes from pandas were cut at a zero

**Found by:** an independent tester (a model).

**How it showed:** 20,000 raw UUIDs in a column of NumPy's `S16` got 19,911 codes.

**Cause:** pyarrow reads such cells as C strings.

**Fix:** A column of that type with any zero byte is refused, in calls and in `to_arrow()`, with both ways on. Turning it into objects would not do: NumPy drops
final zeros, so one raw UUID in 256 would get a code that no other interface gives it.

**Test:** `package_test.py`: `test_fixed_bytes_of_numpy_are_never_cut_at_a_zero`.

**Cost:** Padded text of that type, which was read rightly, needs `astype(object)`.
