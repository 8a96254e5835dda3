# Open: `resume` keeps a version that the witness never had

**Found by** an independent tester (a model), on real processes.

**How it shows.** A load commits while the witness is away, and is never confirmed. The folders are put aside, and an older backup is restored. It lacks nothing that was confirmed, so it
goes on, and confirms the same codes for other strings. Then the first folders are put back. Loads stop, but after `resume --after` those codes mean the unconfirmed load's strings. Two histories that both ran, and both committed, can end the same way.

**Cause.** `resume` retires codes above the surviving head, and keeps all of that head. Here part of it overlaps what the witness has from the other history. Marks still refuse to mix the two.

**A fix.** An entry would need each dictionary's eras and retired ranges. The leader could then find where the histories part, and refuse a `resume` while both have given a code above that. Going on from there needs a `resume` that takes versions away, which none does yet.

**Test.** `WitnessTest.aResumeKeepsNoCodeThatAnotherHistoryHasConfirmed`, expected to fail.
