# `export` had no `--memory`

**Found by** an independent tester (a model), holding the documents against each other.

**Showed as** exit status 2 for an option that the changelog said it keeps to. **Cause:** the command made its own `MemoryOptions`, and never offered them.

**Fix.** It takes them as the other commands do. **Test:** `MemoryTest.anExportKeepsToItsBudget`. **Cost:** none.
