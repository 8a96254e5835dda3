# Folders stay open around private files

Cases: middle-folders-stay-open, retry-leaves-private-folder-open.

**Found by** an independent tester (a model), reading the code.

**Showed as** folders of mode 755 around files of mode 600.

**Cause.** Only the innermost new folder was shut, and only by the run that made it.

**Fix.** Each is shut as it is made. A claim says how many were made before the inputs' modes were known, and the next run shuts those.

**Test.** `BitmapFoldersTest`.

**Cost.** An optional field in claims.
