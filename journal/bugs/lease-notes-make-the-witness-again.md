# The notes of leases made a witness's folder again

**Found by** an independent tester (a model). It was never released.

**How it showed.** The witness's folder was moved away, and running nodes made it again, with only `leases/` in it.

**Cause.** A process looked for the folder only before its first note.

**What that allowed.** The cluster itself still saw the witness as missing, since its label was gone. But `init` asks for a second word if the folder is not there, and takes an empty one for a new witness. So a lost witness could pass for an empty one when a cluster was founded. Moving the folder back would also have put it inside the new one.

**Fix.** Every note looks for the folder first. A bucket is not asked, since a prefix needs no making.

**Test.** `LeaseNotesTest`.

**What is left.** A folder that goes between that look and the write is still made again. `VanishingWitnessTest` is expected to fail.
