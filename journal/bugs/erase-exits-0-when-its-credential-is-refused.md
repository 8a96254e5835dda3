# Erase succeeded when its credential was refused

- **Found by:** An independent tester (a model).
- **Showed as:** A dictionary was renamed out of its admin's limit while `erase` waited. The only node was called unreached, with exit status 0, and still had the value.
- **Cause:** `Erasure.await` took a refusal for silence.
- **Fix:** [An error is an answer](erase-exits-0-while-a-node-that-answers-decodes.md), as is a refusal at the door. `LocalCarrier` also swallowed refusals during a restore, and took one node's word that the dictionary was gone; it now asks the catalog.
- **Test:** `ImportAndEraseTest.aNodeThatIsCutOffFromTheCatalogFailsTheWaitAndDecodesNoMore` takes the same path with another error. A refused credential was tried only by the tester's script.
- **Cost:** None.
