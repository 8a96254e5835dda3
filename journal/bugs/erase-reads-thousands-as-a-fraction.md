# `erase` took `12.000` for 12

- **Found by:** an independent tester (a model), reading the code
- **How it showed:** In a dictionary of integers, a list of `12.000` and `12.345`, as a German spreadsheet writes 12000 and 12345, erased id 12 and exited with 0.
- **Cause:** `12.000` is a spelling of 12. A load of such a list is refused for its invalid rows, but `erase` counts those as not found.
- **Fix:** `erase` refuses a cell of up to three digits and `.000` that would erase an id, unless the dictionary holds it in just that spelling.
- **Test:** `EraseTest.aPointThatMayMarkThousandsErasesNobody`.
- **Cost:** Ids under 1,000 from a decimal column of scale 3 must be given as integers.
