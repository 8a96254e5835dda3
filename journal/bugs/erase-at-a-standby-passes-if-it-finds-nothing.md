# An erasure at a standby passed if it found nothing

**Found by** an independent tester (a model).

**How it showed.** `erase` was sent to a standby by mistake, for a value that came after its last catch-up. It ended with status 0 and "Not found", and the original kept the value.

**Cause.** With nothing found the client sends no erasure, and only that request was refused at a restore that is not resumed.

**Fix.** The leader also refuses the read of "latest" with which every erasure begins.

**Test.** `StandbyTest.itRefusesEvenAnErasureThatFindsNothing`.
