# One version was read under two rules

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After an `alter`, `encode` and `encode --version 1` both named version 1, and gave `007` different codes.

**Cause:** The latest version was read by the new rule, and a pinned one by its own.

**Fix:** An `alter` that changes how values are read commits an empty version before it returns. If that fails, it says to run it again, which does so. The
fault checker accepts one such version for each `alter` that was sent, if it adds nothing and was not seen earlier.
`AlterDrill`'s restores lose a rule and no version: that of an `alter` that was cut short, or of a confirmed one back to the newest version's kind.

**Test:** `RuleTest.oneVersionIsReadUnderOneRule`.

**Cost:** Version numbers rise by one, and such an `alter` needs the nodes as a load does. The two steps are not atomic, which would need a new kind of version
in the format: readers can still differ while the `alter` runs, or after it has failed.
