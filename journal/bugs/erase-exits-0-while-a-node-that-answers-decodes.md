# Erase succeeded while a node that answered still decoded

- **Found by:** An independent tester (a model).
- **Showed as:** A node was cut off from the others but not from clients. `erase` called it unreached and exited with 0, and it went on decoding the values.
- **Cause:** `Erasure.await` took every error for silence, and the node forgot that it had been told of the erasure.
- **Fix:** Only a call with no reply counts as silence, and only if the node fails a probe too. A node that has heard of an erasure decodes nothing of that dictionary until it has fetched it, or the catalog denies it.
  Only a count that is new renews the wait, and a node that is behind no longer counts what loads add.
- **Test:** `ImportAndEraseTest.aNodeThatIsCutOffFromTheCatalogFailsTheWaitAndDecodesNoMore`.
- **Cost:** Such a node makes `erase` exit with 3, and serves no decodes of that dictionary.
