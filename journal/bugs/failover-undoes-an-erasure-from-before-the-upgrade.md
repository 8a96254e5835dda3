# A failover undid an erasure from before the upgrade

**Found by:** an independent tester (a model).

**How it showed:** 0.5.0 backs up, and then erases a value. Just after `permacode upgrade`, a second cluster on the same witness restores that backup and resumes it. Neither was refused, and the value decoded.

**Cause:** The witness records erasures only from format 5 on. The leader didn't count an entry without them as behind, and so left it until the next change or idle round.

**Fix:** Such an entry is behind, and `upgrade` waits for the next. A witness that is in trouble is told once it is back. A first try demanded a fresh check, and so failed while the witness was down, though the level was raised.

**Test:** `EarlierErasuresTest`.

**Cost:** `upgrade` waits for one write.
