# One version was read under two rules

**Found by:** an independent tester (a model), reading the code.

**How it showed:** After an `alter`, `encode` and `encode --version 1` both named version 1, and gave `007` different codes.

**Cause:** The latest version was read by the new rule, and a pinned one by its own.

**Fix:** An `alter` that changes how values are read commits an empty version before it returns, and `latest()` reads by the version's own rule until
then. So for readers it takes effect in one step, with the next version. If it is cut short it says to run it again.

The third release's `alter` committed no version, and to go back to the version's rule would undo it at the upgrade. So the new behaviour is for rules
whose id starts with 24 agreed bits, which needs no new format. An older rule is read as before, until a load or a repeated `alter` commits a version.

The fault checker accepts one empty version for each `alter` that was sent. `AlterDrill`'s restores lose a rule and no version: that of an `alter` that
was cut short, or of a confirmed one back to the newest version's kind.

**Test:** `RuleTest.oneVersionIsReadUnderOneRule`, `WatchedClientTest.oneVersionIsReadAlikeAfterAnAlterThatWasCutShort`.

**Cost:** Version numbers rise by one, and such an `alter` needs the nodes as a load does. A client asks the catalog once more for each rule that it meets.
