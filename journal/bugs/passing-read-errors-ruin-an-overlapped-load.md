# Passing read errors ruined an overlapped load

- **Found by:** An independent tester (a model).
- **Showed as:** With one replica, reads failed for a moment during a rebase. The load was confirmed with a rival's strings counted as new, and that version could never be read.
- **Cause:** After a read error the search for rivals skips what it can't read. `StagedSegment.rebaseAlone` then asked whether the slab was marked as damaged, and a repair had taken the mark off meanwhile.
- **Fix:** It goes by whether its own search was whole. `SlabCheck` asked the mark in the same way, and now asks whether the slab has been marked since the check began.
- **Test:** `PassingErrorTest`.
- **Cost:** None.
