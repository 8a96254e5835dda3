# A lost erasure stops pinned decodes

**Found by:** a second reader (a model) of [the fix that caused it](stopped-dictionary-decodes-erased-values.md). That fix had also narrowed the promise in the manual, which is restored.

**How it shows:** Erase a value, and put back every disk from before. Until the newest folders are back, or `resume --erase-again`, no code of that dictionary decodes at any version, though pinned reads should go on. Encodes do.

**Cause:** Two promises conflict: reads pinned to a surviving version go on, and an erased value's code decodes to null at every version. Take two runs on a dictionary in which ann is 1 and bob is 2:

| | Erased | The disks, once put back | The witness | Code 1 must give |
|---|---|---|---|---|
| One | ann | Version 2 | Version 3 is an erasure | null |
| Two | bob | The same | The same, but for a digest | ann |

Nothing that is left lists the erased codes, so no answer is right in both. A refusal can be undone and a leak can't, so the decode is refused.

**Fix.** The witness now keeps [a list of each erasure](../erasure-lists.md), so the two runs differ. That had been weighed and not built, since lists need files of their own, nodes must hide codes that no version of theirs has erased, and earlier releases wrote none. All three turned out to be cheap.

**Test.** `StoppedDecodesTest.aValueThatWasNeverErasedStillDecodes`.
