# An `alter` failed sound calls of `getOrAssign`

- **Found by:** an independent tester (a model)
- **How it showed:** They failed as `INVALID`, which callers take for a wrong request, though the same call then worked.
- **Cause:** An alter refuses open loads, and `Assigner` passed that on.
- **Fix:** If a refused load's rule is no longer the dictionary's, its calls start again at their lookup. The gateway and the Flink example use the same class.
- **Test:** `RuleTest.anAlterFailsNoGetOrAssign`.
- **Cost:** One more question to the catalog for each refused call.
