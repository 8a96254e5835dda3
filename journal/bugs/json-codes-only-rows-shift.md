# A column alone fell out of step with its table

Cases: json-codes-only-rows-shift, lone-null-value-shifts-rows.

**Found by** independent testers (models), holding outputs against pandas and pyarrow.

**Showed as** each later row with another row's code or value, in readers that skip empty lines.

**Cause.** Only CSV's codes kept an empty line where the input had one. JSON wrote an object there, and a lone null value in CSV became an empty line where the input had none.

**Fix.** Every lone column keeps its input's empty lines. A lone null value in CSV is otherwise refused, unless `--as-is` is given. Writing `""` was rejected, since it would load back as the empty string.

**Test.** `LostRowsTest.jsonAloneHasAnEmptyLineJustWhereItsInputHas` and `aLoneNullValueBecomesAnEmptyLineOnlyOnRequest`. `WritingTest` had asserted the shifted JSON, and now asserts the empty line.

**Cost.** `decode --values-only` of a CSV file with nulls needs `--as-is`. JSON input is read again as far as its last null.
