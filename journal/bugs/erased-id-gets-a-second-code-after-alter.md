# An erased id got a second code after `alter`

**Found by:** an independent tester (a model).

**How it showed:** `00042` was erased from five-digit numbers. After `alter --as integer` it got a new code, which decoded.

**Cause:** The audit can't read erased strings, so it fitted the forms to the others.

**Fix:** The leader gives a kind to a dictionary with erasures only if the spellings that its loads recorded prove one form for every id, and the new rule has
that form (`ErasedIds`). The audit starts from that form, so this case now keeps its code. A refused load no longer advises an `alter` that would be refused.
`erase` first surveys any strings whose spellings are not recorded. Refusing every such `alter` was simpler, but most dictionaries have one spelling.

A load's own `--as integer` did the same in a dictionary of `bytes`, which records no spellings. Recording only those of the erased ids left out erasures by 0.5.0
and with `--no-decode`. Now `erase` surveys any dictionary of bytes, and a survey that meets an erased string which no earlier one covered records that. An own `--as` is then refused unless it is `--exact`.

If 0.5.0 both erased an id and afterwards surveyed, for an own `--as`, it left the same records as a survey before the erasure. Nothing can tell those apart, so the changelog asks users to check.

**Test:** `ErasedIdsTest`.

**Cost:** After an erasure, a dictionary can't get a new kind if its ids were in several spellings, or in quotes, braces or padding, or if it had been given a
kind before, even `bytes`. An erasure from a dictionary of `bytes` first reads every string that was added since the last.
