# Trino missed a value that had been given up

**Found by:** an independent tester (a model).

**How it showed:** After `alter --null unknown`, a scan had the row of `unknown`, but `WHERE value = 'unknown'` and a join on `value` found nothing, with no error. So it was for a value that a new kind can't read.

**Cause:** Keys for `value` and `bytes` were read by the dictionary's rule, which makes such a value a null. A scan decodes, and no rule applies to that.

**Fix:** Those keys are looked up as they are. The rule only judges the keys that were not found, to refuse another spelling of a held value. `spelling` still goes by the rule.

**Options:** Hiding such rows from scans would agree too, but old outputs have their codes, which would lose their labels.

**Test:** `DictionaryTablesTest.aLookupFindsWhatAScanDoesAfterAValueIsGivenUp`.
