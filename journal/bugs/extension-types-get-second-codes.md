# Flight loaded what was not the values

**Found by:** an independent tester (a model), reading the code.

**How it showed:** DuckDB's HUGEINT and `arrow.json` got second codes. Polars 1.44 sends a column of the type Object as an unmarked `fixed_size_binary(8)` of
addresses, which the gateway loaded.

**Cause:** The gateway went by the storage type.

**Fix:** Every extension type but `arrow.uuid` is refused. So is a column of 8 fixed bytes whose first batch has only aligned numbers in the range of addresses.

**Test:** `test_other_columns_are_refused` in `flight_plain_test.py`.

**Cost:** Real ids with such bytes must be cast to `binary`.
