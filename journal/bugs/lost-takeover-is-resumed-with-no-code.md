# A takeover that was lost with its record left no trace in `resume`

**Found by** an independent reader (a model), in [an earlier fix's remainder](restored-standby-lets-the-original-go-on.md).

**How it showed.** A standby took over and gave codes. Its disks went back, and its record in the witness was lost. After `resume --nothing-lost` it was a fresh restore again, and a plain `resume` gave those codes to other strings. The original did stop, but named the code of the takeover as the highest.

**Cause.** Two files still told of the takeover, the owner file and the eviction, and `resume` asked neither.

**Fix.** A `resume` with no code is refused if the last owner file names a copy that no record or catalog knows to have gone on. The original's stop says that higher codes may have been given, and a load that it had left unconfirmed is never confirmed.

**Test.** `FormerOwnersTest.norIfTheStandbysRecordWasLostToo`, with a planted bug.

**Cost.** Such a `resume` lists the owner files, and reads one.

**No fix is possible** for an `--after` that is too low. The number was on the standby's disks and in its record, and nowhere else. To keep it a third time, each load would have to write a second file in the same witness, which the next fault would take too.
