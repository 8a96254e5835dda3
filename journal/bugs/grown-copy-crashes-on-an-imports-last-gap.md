# A grown copy crashes on an import's last gap

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** An import's highest code has no value, as in an export whose last value was erased. After `restore --shards`, decoding that code throws `ArrayIndexOutOfBoundsException`.
- **Cause:** `Splitter` ends the last new shard at its last listed code, and not at the version's size. `ImportedCodes` then finds no shard for the code.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/grown-copy-crashes-on-an-imports-last-gap.sh), which is expected to fail.
