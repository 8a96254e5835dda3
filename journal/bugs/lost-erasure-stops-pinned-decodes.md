# A lost erasure stops pinned decodes

**Found by:** a second reader (a model) of [the fix that caused it](stopped-dictionary-decodes-erased-values.md). That fix had also narrowed the promise in the manual, which is restored.

**How it shows:** Erase a value, and put back every disk from before. Until the newest folders are back, or `resume --erase-again`, no code of that dictionary decodes at any version, though pinned reads should go on. Encodes do.

**Cause:** Two promises conflict: reads pinned to a surviving version go on, and an erased value's code decodes to null at every version. Take two runs on a dictionary in which ann is 1 and bob is 2:

| | Erased | The disks, once put back | The witness | Code 1 must give |
|---|---|---|---|---|
| One | ann | Version 2 | Version 3 is an erasure | null |
| Two | bob | The same | The same, but for a digest | ann |

Nothing that is left lists the erased codes, so no answer is right in both. A refusal can be undone and a leak can't, so the decode is refused.

**What would fix it:** The witness would have to keep every erased code, written before `erase` is confirmed. That was weighed, and not built:

- Its entries are small, and written afresh for each load. An erasure has up to 250,000 codes, so those would need files of their own, kept for good, since any of them may be lost.
- Nodes would have to hide codes that no version of theirs has erased, and tell which of them the surviving history shares.
- It would not end the conflict for erasures by 0.5.0, which wrote no such list.

**Test:** `StoppedDecodesTest.aValueThatWasNeverErasedStillDecodes` expects the fault.
