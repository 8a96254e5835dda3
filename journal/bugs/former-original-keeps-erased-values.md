# A former original keeps erased values

**Found by** an independent tester (a model), who followed the manual's recipe for a switch-over and back.

**How it showed.** The original was dropped, and restored as the new standby. Every value that was erased from then on stayed on that cluster's disks, and `status` said only that a purge of 0 MB was due.

**Cause.** The takeover had stopped the original. The files of a stopped dictionary outlast its drop until some dictionary takes loads, since until then the newest catalog can be put back. In a standby region none ever does.

| Option | |
|---|---|
| Don't record the drop as one of a stopped dictionary, if it has a rival | The witness's rules go by that flag too, and a dictionary can have both a rival and lost versions. |
| Delete once any dictionary is not stopped | A restore of an old backup would then destroy the lost versions' only strings. `HoldsAndStopsTest` forbids that. |
| **Delete once a finished restore of the same origin has all of its known codes** | The files then have no string that the backup lacks. |

**Test.** `StandbyTest.anOriginalThatBecomesTheStandbyKeepsNoErasedValue`, with a planted bug.

**Also found, and not fixed.** With two dictionaries, a restore that is made while the other original is still there is born stopped, and can't catch up. The recipe now drops them all first.
