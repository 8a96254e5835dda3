# Folders that no rerun mends

Cases: expired-day-of-parts-blocks-the-rest, killed-export-refuses-its-rerun, empty-hive-bucket-stops-second-column.

**Found by** an independent tester (a model), reading the code.

**Showed as** a lake that was refused for good once one part's day was deleted, an `export` refused by its own claim, and an empty file that "holds codes".

**Cause.** A part's manifest went with its folder. An export's job has the version in it. A text file with no columns was taken for a list of codes.

**Fix.** `forget` of a folder that has gone writes a tombstone for each part that is in none of the folders beside it, and says how many. Which parts it takes is in forget-of-another-day-hides-a-missing-part.md.
An export takes over the claim of the same command. A file of no bytes has no origin.

**Test.** `RestatingTest`, `UnfinishedTest`.

**Cost.** `forget --json` has a new field, `parts`.
