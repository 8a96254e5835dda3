# Forgetting a straggler's note let it in

**Found by** an independent tester (a model).

**How it showed.** A retry of a forgotten day's hour was refused. After `forget NOTE`, as the message advised, the next retry brought the rows back.

**Cause.** A forgotten folder above counted only while the hour's log was empty, and `forget NOTE` writes an entry.

**Fix.** It counts until the hour's log has published a manifest.

**Test.** `FloorsTest.forgettingAStragglersNoteDoesNotLetItIn`.

**Cost.** Below a forgotten folder, a run lists and reads its log once more. The straggler's note still stops readers until it is forgotten, since nothing tells it from a new hour.
