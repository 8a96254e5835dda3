# An import in another spelling brought an erased id back

**Found by** independent testers (models), with real processes.

**How it showed.** A restore imported its original's later outputs, as the manual says, and an id that the original had erased decoded again. The import had stored it in another spelling, in one of four ways:

- The original had been given `--as integer` and stored `007` as `7`. The restore imported before it repeated the `alter`.
- The restore did repeat `alter --as uuid`, but that picks the commonest spelling of what it holds: lower case, where the original had upper.
- The original had gone from integers to bytes after the load, and the restore did so before the import.
- The load had an `--as` of its own, and the import did not.

It also ran the other way. An erasure in such a restore missed the former original, which had the first spelling.

**Cause.** A list knew a value only by the fingerprint of its stored bytes.

**Fix.** An import gives no code. It repeats one that was given elsewhere, so there the code says more than the spelling. A list now hits its code, whatever the string, if the erasing copy or the reading one has that code from an import (`ErasedValues.hasInAnySpelling`). The list names the codes that its own history imported.

**A second code.** Under a kind, every spelling leads to the imported string's tombstone. An `alter` that would not find that string is refused, and so is a load's own `--as`.

| Not chosen | Why |
|---|---|
| To refuse an import while the restore lacks a change of kind (dd13aa16, a8577fe7) | It covered only the first way, and led users into the next two. It also left no order in which to import an hour with values that the later kind can't read. |
| To hit by the code alone, everywhere | Two histories can load different strings under one code: after a lost witness, or in a commit that loses to a takeover and is never confirmed. The wrong one would be erased for good. |
| To try the fingerprint of every spelling | A dictionary of bytes can hold any padding, quotes or prefix. |

**Cost.** If an import pairs an erased code with an unrelated value, that value is erased. This takes a wrong input, or the lists of a copy that gave the same codes under another witness. The test that such an import keeps its value now has a load in its place, and two histories.

**Test.** `RespelledErasuresTest`, with two planted bugs, and `LostErasuresTest.aListHitsNoOtherStringThatHasItsCode`.

**What is left.** A list can't say which of its retired codes the value had, so there it still goes by the fingerprint. It misses a lost history that stored the id in another spelling, and an import of that history's outputs that does.
